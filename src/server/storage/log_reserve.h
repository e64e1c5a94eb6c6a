// Allocates the blocks of the log ahead of its writer. Another program can take every free block of the disk,
// but not these. See journal/full-disks.md.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "server/storage/store_core.h"

namespace mendfs {

// The reserve is the rest of the current segment and the leading bytes of at least two later ones. The last
// of these is only for restarts.
class LogReserve {
 public:
  explicit LogReserve(StoreCore& core) : core_(core) {}

  // Finds what an earlier process has allocated.
  Task<Result<>> Load();
  // Allocates about `spare_bytes` at most, if the reserve is well below its target.
  Task<Result<>> Refill(uint64_t spare_bytes);
  // Deletes a dropped segment of `size` bytes, or with `keeps_blocks` adds it to a reserve that has room.
  Task<Result<>> ReleaseSegment(SegmentNumber number, uint64_t size, bool keeps_blocks);
  // Returns `byte_count` bytes from the end of the reserve to the file system, or none if it has fewer.
  // REQUIRES: the log has a missing extent, and Refill is not running.
  Task<Result<>> Shrink(uint64_t byte_count);
  uint64_t GetBytes() const;
  // What a batch at the end of the log can get without a free block, in its own segment or by Shrink.
  uint64_t GetMaxBatchBytes() const;
  uint64_t GetTargetBytes() const;

  // These two are for a disk without free blocks, where the log cannot pass the end of an allocation.
  void EndSegmentIfUsedUp();
  LogSpace GetLevel() const;
  // See Store::FitsInLogAllocation.
  bool HasSpace(uint64_t byte_count) const;

 private:
  uint64_t GetMarginBytes() const { return GetSegmentMarginBytes(core_.superblock); }
  uint64_t GetAllocatedBytes(SegmentNumber number) const;
  uint64_t GetWrittenBytes(SegmentNumber number) const;
  uint64_t GetUnwrittenBytes(SegmentNumber number) const;
  // Without the margins and the last segment.
  uint64_t GetSpendableBytes() const;
  // The last segment that the log can reach without a new block.
  SegmentNumber FindLastSegment() const;
  // If such a segment is missing, it has been deleted, and a new file would hide that from recovery.
  bool IsOpenedByLog(SegmentNumber number) const;
  Task<Result<>> Allocate(SegmentNumber number, uint64_t size);

  StoreCore& core_;
  absl::btree_map<SegmentNumber, uint64_t> allocated_bytes_;  // By log segment, from its start.
};

}  // namespace mendfs
