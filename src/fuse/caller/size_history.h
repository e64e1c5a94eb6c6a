// The values of i_size that the next WRITE or SETATTR request of a file may have been computed from.
//
// Two requests equal others, except that their argument is i_size: a write with RWF_APPEND equals a pwrite,
// and the rollback of a failed asynchronous write equals an ftruncate. The kernel reads i_size under the
// inode's lock, but replies and notifications change it without that lock, so the value in the request can be
// any since the previous holder of the lock. See journal/uninspectable-callers.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/scheduler.h"

namespace mendfs::fuse {

class SizeHistory {
 public:
  // For a request through `handle`. Handles increase with each open.
  bool Contains(uint64_t size, uint64_t handle) const;
  // True if a write at `size` extends the file for the kernel, whichever size that has used.
  bool IsAtMost(uint64_t size) const;

  void AddRange(uint64_t min_size, uint64_t max_size);
  // For a reply with `size` to a request that has arrived at `request_time`.
  void AddReply(uint64_t size, TimePoint request_time = TimePoint::max());
  // For a notification that raises i_size to `size`.
  void AddRaise(uint64_t size);

  // For the reply to a write or fallocate that ends at `end_offset`, or to a truncation.
  void RecordWrite(uint64_t end_offset, TimePoint now);
  void RecordTruncation(uint64_t size, TimePoint now);
  // No request through `first_handle` or a later one can have used a size outside the range so far.
  void Restrict(uint64_t min_size, uint64_t max_size, uint64_t first_handle = 0);

 private:
  struct Entry {
    bool operator==(const Entry&) const = default;

    uint64_t min_size = 0;
    uint64_t max_size = 0;
    uint64_t end_handle = UINT64_MAX;  // Only lower handles can have used these sizes.
  };

  void AddEntry(const Entry& entry);
  uint64_t GetMinSize() const;

  absl::InlinedVector<Entry, 2> entries_;
  // Of the latest write that has extended the file.
  uint64_t extended_size_ = 0;
  TimePoint extension_time_ = TimePoint::min();
  TimePoint truncation_time_ = TimePoint::min();
};

}  // namespace mendfs::fuse
