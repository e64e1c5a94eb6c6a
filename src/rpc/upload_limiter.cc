#include "rpc/upload_limiter.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/replica_set.h"

namespace mendfs {
namespace {

// The second best of the three values, because a write needs two replicas.
auto GetMedianOfConnections(ReplicaSet& set, auto get_value) {
  std::array<decltype(get_value(set.GetChannel(0).GetBulkConnection())), kReplicaCount> values{};
  for (size_t index = 0; index < kReplicaCount; ++index)
    values[index] = get_value(set.GetChannel(index).GetBulkConnection());
  std::ranges::sort(values);
  return values[kReplicaCount - kQuorumSize];
}

}  // namespace

bool UploadLimiter::HasRoom(size_t byte_count) const {
  const size_t window_bytes = GetMedianOfConnections(set_, std::mem_fn(&BulkConnection::GetWindowBytes));
  return permitted_bytes_ == 0 || permitted_bytes_ + byte_count <= LimitWindowBytes(window_bytes);
}

// Writes that wait for something else than the network, such as a quorum, must not do so one after another.
bool UploadLimiter::IsStalled() const {
  const TimePoint progress_time = GetMedianOfConnections(set_, std::mem_fn(&BulkConnection::GetProgressTime));
  return std::max(grant_time_, progress_time) <= scheduler_.GetTime() - set_.GetTiming().bulk_queue_delay;
}

Task<> UploadLimiter::Permit::Acquire(size_t byte_count) {
  if (byte_count <= LimitControlBytes(kMaxControlCostBytes)) co_return;
  Scheduler& scheduler = gate_.scheduler_;
  gate_.queue_.push_back(*this);
  while (&gate_.queue_.front() != this) co_await may_proceed_.Wait();
  while (!gate_.HasRoom(byte_count) && !gate_.IsStalled()) {
    CountBranch("write waits for the window");
    co_await may_proceed_.Wait(scheduler.GetTime() + gate_.set_.GetHedgeDelay());
  }
  if (gate_.HasRoom(byte_count)) gate_.grant_time_ = scheduler.GetTime();
  byte_count_ = byte_count;
  gate_.permitted_bytes_ += byte_count;
  unlink();
  gate_.NotifyFirstWaiter();
}

UploadLimiter::Permit::~Permit() {
  if (!is_linked() && byte_count_ == 0) return;
  unlink();
  gate_.permitted_bytes_ -= byte_count_;
  gate_.NotifyFirstWaiter();
}

void UploadLimiter::NotifyFirstWaiter() {
  if (!queue_.empty()) queue_.front().may_proceed_.NotifyOne();
}

}  // namespace mendfs
