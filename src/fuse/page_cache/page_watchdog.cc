#include "fuse/page_cache/page_watchdog.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <utility>
#include <vector>

namespace mendfs::fuse {
namespace {

constexpr uint64_t kSplitCount = 8;
// Each has a thread until the mount answers its request.
constexpr size_t kMaxBlockedCallCount = 4096;
// A wait does not count the time for which the machine is suspended.
constexpr Duration kMaxWatchdogSleep = 50ms;

TimePoint ReadBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace

void PageWatchdog::SetDeadline(uint64_t node_id, TimePoint deadline, uint64_t end_offset) {
  const std::lock_guard lock(mutex_);
  if (deadline == kNoDeadline) {
    deadlines_.erase(node_id);
    return;
  }
  deadlines_[node_id] = {deadline, (end_offset - 1) / getpagesize() + 1};
  if (deadline < wake_time_) changed_.notify_one();
}

void PageWatchdog::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_one();
}

void PageWatchdog::StartInvalidation(uint64_t node_id, uint64_t first_index, uint64_t page_count) {
  const uint64_t page_bytes = getpagesize();
  WatchedCall call(threads_,
                   std::bind_front(invalidate_, node_id, first_index * page_bytes, page_count * page_bytes));
  running_invalidations_.push_back({node_id, first_index, page_count, std::move(call)});
}

bool PageWatchdog::SplitBlockedInvalidations() {
  if (blocked_calls_.size() >= kMaxBlockedCallCount) {
    std::erase_if(blocked_calls_,
                  [](const WatchedCall& call) { return call.GetStatus() == WatchedCall::Status::kFinished; });
  }
  for (Invalidation& invalidation : std::exchange(running_invalidations_, {})) {
    const WatchedCall::Status status = invalidation.call.GetStatus();
    if (status == WatchedCall::Status::kFinished) continue;
    if (status == WatchedCall::Status::kRunning || blocked_calls_.size() >= kMaxBlockedCallCount) {
      running_invalidations_.push_back(std::move(invalidation));
      continue;
    }
    const auto& [node_id, first_index, page_count, call] = invalidation;
    blocked_calls_.push_back(call);
    const uint64_t step = (page_count + kSplitCount - 1) / kSplitCount;
    for (uint64_t index = 0; index < page_count && page_count > 1; index += step)
      StartInvalidation(node_id, first_index + index, std::min(step, page_count - index));
  }
  return !running_invalidations_.empty();
}

void PageWatchdog::Run() {
  while (true) {
    const bool is_invalidating = SplitBlockedInvalidations();
    if (is_invalidating) WatchedCall::SleepForPollInterval();
    std::vector<std::pair<uint64_t, Deadline>> expired;
    {
      std::unique_lock lock(mutex_);
      const TimePoint now = ReadBootTime();
      wake_time_ = kNoDeadline;
      std::erase_if(deadlines_, [&](const auto& entry) {
        const bool has_expired = is_stopping_ || entry.second.time <= now;
        if (has_expired) expired.push_back(entry);
        wake_time_ = std::min({wake_time_, entry.second.time, now + kMaxWatchdogSleep});
        return has_expired;
      });
      if (expired.empty() && !is_invalidating) {
        if (is_stopping_) return;
        changed_.wait_for(lock, std::min<Duration>(wake_time_ - now, 1h));
      }
    }
    for (const auto& [node_id, deadline] : expired) StartInvalidation(node_id, 0, deadline.page_count);
  }
}

}  // namespace mendfs::fuse
