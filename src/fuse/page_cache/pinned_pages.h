// Refuses a direct read whose buffer the mount cannot find, if that may be a page that has left its file.
//
// The kernel pins the buffer before it sends READ, and an mmap or an invalidation drops a pinned page too. A
// pin makes the page dirty, so a writeback precedes each such drop. See journal/kernel-limits.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/expiring_map.h"
#include "base/result.h"
#include "base/task.h"
#include "fuse/node_table.h"

namespace mendfs::fuse {

class Request;

// Bounds the time from the kernel's last page read or writeback for a pinned buffer to its READ request.
inline constexpr Duration kMaxPinDuration = std::chrono::seconds(10);

class PinnedPages {
 public:
  // For each WRITE request of mapped pages, before the node's page hashes change.
  void RecordWriteback(const Request& request, NodeId node_id, uint64_t offset, std::string_view bytes);
  // Must directly precede the successful reply to a direct READ, which has arrived at `request_time`. Fails
  // with EINTR, after which the caller's next read pins its buffer again.
  Task<Result<>> CheckBuffer(Request& request, FileId file_id, uint64_t offset, uint64_t lock_owner,
                             TimePoint request_time);

 private:
  ExpiringMap<TimePoint> writeback_times_;  // The latest, by file id.
  TimePoint writeback_time_ = TimePoint::min();
  TimePoint unchanged_writeback_time_ = TimePoint::min();  // Of a page that no store has changed.
  ExpiringMap<TimePoint> reply_times_;  // Of the latest READ, by thread id or else by lock owner.
};

}  // namespace mendfs::fuse
