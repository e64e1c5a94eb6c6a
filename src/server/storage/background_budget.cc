#include "server/storage/background_budget.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr Duration kBusyDuration = 2s;
// The first request that reaches an idle server waits about this long for background I/O.
constexpr Duration kIdleQueueDelay = 50ms;
constexpr Duration kMaxWait = 1s;
constexpr double kAveragedPermitCount = 8;

}  // namespace

DiskPermit& DiskPermit::operator=(DiskPermit&& other) noexcept {
  Release();
  budget_ = std::exchange(other.budget_, nullptr);
  byte_count_ = other.byte_count_;
  queued_bytes_ = other.queued_bytes_;
  grant_time_ = other.grant_time_;
  return *this;
}

void DiskPermit::Release() {
  if (budget_ != nullptr) std::exchange(budget_, nullptr)->ReleasePermit(*this);
}

bool BackgroundBudget::IsBusy() const { return sample_times_[0] > scheduler_.GetTime() - kBusyDuration; }

bool BackgroundBudget::HasRoom(uint64_t byte_count) const {
  return in_flight_bytes_ == 0 || in_flight_bytes_ + byte_count <= GetWindowBytes();
}

Task<DiskPermit> BackgroundBudget::AcquireDisk(uint64_t byte_count) {
  QueueEntry entry(*this);
  while (&queue_.front() != &entry) co_await entry.signal.Wait();
  const TimePoint deadline = scheduler_.GetTime() + kMaxWait;
  while (!HasRoom(byte_count) && scheduler_.GetTime() < deadline) co_await entry.signal.Wait(deadline);
  in_flight_bytes_ += byte_count;
  ++permit_count_;
  DiskPermit permit;
  permit.budget_ = this;
  permit.byte_count_ = byte_count;
  permit.queued_bytes_ = in_flight_bytes_;
  permit.grant_time_ = scheduler_.GetTime();
  co_return permit;
}

Waiter BackgroundBudget::WaitForLateCheckpoint() {
  if (!is_checkpoint_late_ || scheduler_.GetPriority() == TaskPriority::kForeground)
    return Waiter(scheduler_);
  return checkpoint_ended_.Wait(scheduler_.GetTime() + kMaxWait);
}

void BackgroundBudget::ReleasePermit(const DiskPermit& permit) {
  in_flight_bytes_ -= permit.byte_count_;
  NotifyFirstWaiter();
  // The time of a small transfer shows the latency of the disk, not its rate.
  if (2 * permit.queued_bytes_ < idle_window_bytes_) return;
  const Duration duration = std::max<Duration>(scheduler_.GetTime() - permit.grant_time_, 1us);
  const auto window = static_cast<double>(idle_window_bytes_);
  const double sample = std::min(
      static_cast<double>(permit.queued_bytes_) * kIdleQueueDelay.count() / duration.count(), 2 * window);
  idle_window_bytes_ = std::clamp(static_cast<uint64_t>(window + (sample - window) / kAveragedPermitCount),
                                  kBusyWindowBytes, kMaxWindowBytes);
}

void BackgroundBudget::NotifyFirstWaiter() {
  if (!queue_.empty()) queue_.front().signal.NotifyOne();
}

}  // namespace mendfs
