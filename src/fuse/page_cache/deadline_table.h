// The times at which the notification process must drop the pages of each node. They are in shared memory, so
// an update needs no message, and succeeds whether or not that process runs.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/scheduler.h"

namespace mendfs::fuse {

// The node has no pages from `end_offset` on.
struct NodeEnd {
  uint64_t node_id = 0;
  uint64_t end_offset = 0;
};

class DeadlineTable {
 public:
  // Must precede the fork of the notification process.
  static Result<std::unique_ptr<DeadlineTable>> Create();
  DeadlineTable(const DeadlineTable&) = delete;
  DeadlineTable& operator=(const DeadlineTable&) = delete;
  ~DeadlineTable();

  // The next four are for the mount. Returns nothing if the table is full.
  std::optional<size_t> AllocateEntry();
  // `deadline` is on the clock of EventLoop.
  void SetDeadline(size_t index, NodeEnd node, TimePoint deadline);
  // REQUIRES: the node has no page that a program can use.
  void FreeEntry(size_t index);
  // The pages of each deadline up to this time have been dropped, or are locked until they are.
  TimePoint GetCompletedTime() const;

  // The next three are for the notification process.
  size_t CountDeadlines() const;
  // Removes the deadlines up to `time`, and returns their nodes in the order of those.
  std::vector<NodeEnd> TakeDeadlines(TimePoint time);
  void SetCompletedTime(TimePoint time);

 private:
  struct SharedState;

  explicit DeadlineTable(SharedState& shared) : shared_(shared) {}

  SharedState& shared_;
  std::vector<size_t> free_indexes_;
};

}  // namespace mendfs::fuse
