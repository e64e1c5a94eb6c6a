// Drops a node's pages before their lease expires, also while the mount is stopped. Part of the notification
// process.
//
// An invalidation blocks at the first page whose READ or WRITE request is unanswered. No program can use such
// a page, but it can use those behind it. A blocked range is therefore split, down to single pages.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "base/scheduler.h"
#include "fuse/caller/thread_pool.h"
#include "fuse/page_cache/watched_call.h"

namespace mendfs::fuse {

class PageWatchdog {
 public:
  using Invalidator = std::function<void(uint64_t node_id, uint64_t offset, uint64_t length)>;

  PageWatchdog(ThreadPool& threads, Invalidator invalidate)
      : threads_(threads), invalidate_(std::move(invalidate)) {}

  // `deadline` is on the clock of EventLoop, or kNoDeadline. The node has no pages from `end_offset` on.
  void SetDeadline(uint64_t node_id, TimePoint deadline, uint64_t end_offset);
  // Makes all deadlines expire now.
  void Stop();
  // Returns after Stop, when no page is left that a program can use.
  void Run();

 private:
  struct Deadline {
    TimePoint time;
    uint64_t page_count = 0;
  };

  struct Invalidation {
    uint64_t node_id = 0;
    uint64_t first_index = 0;
    uint64_t page_count = 0;
    WatchedCall call;
  };

  void StartInvalidation(uint64_t node_id, uint64_t first_index, uint64_t page_count);
  // Returns true if an invalidation is still running.
  bool SplitBlockedInvalidations();

  ThreadPool& threads_;
  Invalidator invalidate_;
  std::mutex mutex_;
  std::condition_variable changed_;
  // The next three are guarded by mutex_.
  std::map<uint64_t, Deadline> deadlines_;  // By node id.
  TimePoint wake_time_ = kNoDeadline;
  bool is_stopping_ = false;
  std::list<Invalidation> running_invalidations_;
  std::list<WatchedCall> blocked_calls_;
};

}  // namespace mendfs::fuse
