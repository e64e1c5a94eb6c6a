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
// A new deadline in the table is at least twice as far ahead. A wait does not count the time for which the
// machine is suspended.
constexpr Duration kTableCheckInterval = 25ms;
// Each deadline in the table makes all of them expire this much earlier. See
// journal/bugs/page-leases-fail-at-scale.md.
constexpr Duration kDropDurationPerNode = 25us;

TimePoint ReadBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace

void PageWatchdog::SetDeadline(NodeEnd node, TimePoint deadline) {
  const std::lock_guard lock(mutex_);
  deadlines_[node.node_id] = {deadline, node};
  if (deadline < wake_time_) changed_.notify_one();
}

void PageWatchdog::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_one();
}

void PageWatchdog::StartInvalidations(std::span<const PageRange> ranges, size_t batch_count) {
  for (size_t count = std::min(batch_count, ranges.size()); count > 0; --count) {
    const auto batch = std::make_shared<Batch>();
    batch->ranges.assign(ranges.begin(), ranges.begin() + ranges.size() / count);
    ranges = ranges.subspan(batch->ranges.size());
    WatchedCall call(threads_, [batch, invalidate = invalidate_] {
      const uint64_t page_bytes = getpagesize();
      for (size_t index = 0; (index = batch->started_count++) < batch->ranges.size();) {
        const PageRange& range = batch->ranges[index];
        invalidate(range.node_id, range.first_index * page_bytes, range.page_count * page_bytes);
      }
    });
    running_invalidations_.push_back({batch, std::move(call)});
  }
}

bool PageWatchdog::SplitBlockedInvalidations() {
  if (blocked_calls_.size() >= kMaxBlockedCallCount) {
    std::erase_if(blocked_calls_,
                  [](const WatchedCall& call) { return call.GetStatus() == WatchedCall::Status::kFinished; });
  }
  for (Invalidation& invalidation : std::exchange(running_invalidations_, {})) {
    const WatchedCall::Status status = invalidation.call.GetStatus();
    if (status == WatchedCall::Status::kFinished) continue;
    if (status == WatchedCall::Status::kRunning) {
      running_invalidations_.push_back(std::move(invalidation));
      continue;
    }
    // The thread starts no further range.
    const std::span<const PageRange> ranges = invalidation.batch->ranges;
    const size_t started_count =
        std::min(invalidation.batch->started_count.exchange(ranges.size()), ranges.size());
    StartInvalidations(ranges.subspan(started_count), kSplitCount);
    if (started_count == 0) continue;
    const PageRange blocked = ranges[started_count - 1];
    if (blocked_calls_.size() >= kMaxBlockedCallCount) {
      invalidation.batch = std::make_shared<Batch>(std::vector{blocked}, 1);
      running_invalidations_.push_back(std::move(invalidation));
      continue;
    }
    blocked_calls_.push_back(invalidation.call);
    const uint64_t step = (blocked.page_count + kSplitCount - 1) / kSplitCount;
    std::vector<PageRange> parts;
    for (uint64_t index = 0; index < blocked.page_count && blocked.page_count > 1; index += step) {
      parts.push_back(
          {blocked.node_id, blocked.first_index + index, std::min(step, blocked.page_count - index)});
    }
    StartInvalidations(parts, kSplitCount);
  }
  return !running_invalidations_.empty();
}

std::vector<NodeEnd> PageWatchdog::TakeExpiredNodes(TimePoint now) {
  std::vector<NodeEnd> nodes;
  if (is_stopping_ || now >= table_time_ + kTableCheckInterval) {
    table_time_ = now;
    const Duration lead =
        kTableCheckInterval + static_cast<int64_t>(table_.CountDeadlines()) * kDropDurationPerNode;
    nodes = table_.TakeDeadlines(is_stopping_ ? kNoDeadline : now + lead);
  }
  wake_time_ = table_time_ + kTableCheckInterval;
  std::erase_if(deadlines_, [&](const auto& entry) {
    const bool has_expired = is_stopping_ || entry.second.time <= now;
    if (has_expired) nodes.push_back(entry.second.node);
    wake_time_ = std::min(wake_time_, entry.second.time);
    return has_expired;
  });
  return nodes;
}

void PageWatchdog::Run() {
  while (true) {
    const bool is_invalidating = SplitBlockedInvalidations();
    if (is_invalidating) {
      WatchedCall::SleepForPollInterval();
    } else {
      table_.SetCompletedTime(table_time_);
    }
    std::unique_lock lock(mutex_);
    const TimePoint now = ReadBootTime();
    const std::vector<NodeEnd> nodes = TakeExpiredNodes(now);
    if (nodes.empty() && !is_invalidating) {
      if (is_stopping_) return;
      changed_.wait_for(lock, wake_time_ - now);
    }
    lock.unlock();
    std::vector<PageRange> ranges;
    ranges.reserve(nodes.size());
    for (const NodeEnd& node : nodes)
      ranges.push_back({node.node_id, 0, (node.end_offset - 1) / getpagesize() + 1});
    StartInvalidations(ranges, kSplitCount);
  }
}

}  // namespace mendfs::fuse
