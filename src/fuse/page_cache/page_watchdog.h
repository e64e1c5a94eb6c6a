// Drops a node's pages before their lease expires, also while the mount is stopped. Part of the notification
// process.
//
// An invalidation blocks at the first page whose READ or WRITE request is unanswered. No program can use such
// a page, but it can use those behind it. A blocked range is therefore split, down to single pages.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/scheduler.h"
#include "fuse/caller/thread_pool.h"
#include "fuse/page_cache/deadline_table.h"
#include "fuse/page_cache/watched_call.h"

namespace mendfs::fuse {

class PageWatchdog {
 public:
  using Invalidator = std::function<void(uint64_t node_id, uint64_t offset, uint64_t length)>;

  PageWatchdog(ThreadPool& threads, DeadlineTable& table, Invalidator invalidate)
      : threads_(threads), table_(table), invalidate_(std::move(invalidate)) {}

  // For a deadline that is closer than the next check of the table. Replaces the node's previous such one.
  void SetDeadline(NodeEnd node, TimePoint deadline);
  // Makes all deadlines expire now.
  void Stop();
  // Returns after Stop, when no page is left that a program can use.
  void Run();

 private:
  struct Deadline {
    TimePoint time;
    NodeEnd node;
  };

  struct PageRange {
    uint64_t node_id = 0;
    uint64_t first_index = 0;
    uint64_t page_count = 0;
  };

  // One thread invalidates the ranges in order.
  struct Batch {
    std::vector<PageRange> ranges;
    std::atomic<size_t> started_count = 0;
  };

  struct Invalidation {
    std::shared_ptr<Batch> batch;
    WatchedCall call;
  };

  // REQUIRES: mutex_ is locked.
  std::vector<NodeEnd> TakeExpiredNodes(TimePoint now);
  // Spreads `ranges` over at most `batch_count` threads.
  void StartInvalidations(std::span<const PageRange> ranges, size_t batch_count);
  // Returns true if an invalidation is still running.
  bool SplitBlockedInvalidations();

  ThreadPool& threads_;
  DeadlineTable& table_;
  Invalidator invalidate_;
  std::mutex mutex_;
  std::condition_variable changed_;
  // The next three are guarded by mutex_.
  std::map<uint64_t, Deadline> deadlines_;  // By node id.
  TimePoint wake_time_ = kNoDeadline;
  bool is_stopping_ = false;
  TimePoint table_time_;  // Of the latest check of the table.
  std::list<Invalidation> running_invalidations_;
  std::list<WatchedCall> blocked_calls_;
};

}  // namespace mendfs::fuse
