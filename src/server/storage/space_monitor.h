// Tracks the free space of the store, and keeps a reserve for rows, erasures and compaction.
#pragma once

#include <cstdint>

#include "server/storage/log_reserve.h"
#include "server/storage/store_core.h"

namespace mendfs {

class SpaceMonitor {
 public:
  explicit SpaceMonitor(StoreCore& core) : core_(core) {}

  Task<Result<>> Start();
  // Measures periodically, and maintains the reserve of the log.
  Task<> Run();

  uint64_t GetCapacityBytes() const;
  // Accounts for what the store has appended since the latest measurement.
  uint64_t GetFreeBytes() const;
  uint8_t GetFreeReservePercent() const;
  SpaceLevel GetLevel() const;
  StoreSpace GetSpace() const;
  // Whether garbage is worth reclaiming at a high cost.
  bool IsTight() const { return GetFreeBytes() < 2 * GetReserveBytes(); }
  // Whether the file system, whatever the capacity option, can allocate `byte_count` bytes and a few more.
  // False while the log waits for blocks.
  bool HasFreeBlocks(uint64_t byte_count = 0) const;
  bool HasBlocksForCheckpoint() const { return HasFreeBlocks(GetCheckpointBytes()); }
  // Whether a checkpoint of `memory_bytes` could take the blocks that the index's compaction needs.
  bool CouldBlockIndexCompaction(uint64_t memory_bytes) const;
  // Whether the log is about to take the blocks that a checkpoint and the index's compaction need.
  bool IsRunningOut() const;
  // Runs beside work that releases space, and pauses the log from IsRunningOut until it is cancelled.
  // A log that lacks blocks waits for that work. REQUIRES: the work waits only for the disk.
  Task<> PauseLogWhenRunningOut();
  // Precedes work that takes blocks without a check of HasFreeBlocks.
  Task<> WaitUntilLogHasBlocks();
  LogSpace GetLogSpace() const;
  bool FitsInLogAllocation(uint64_t byte_count) const { return log_reserve_.HasSpace(byte_count); }
  // Returns the space of a dropped segment. Another program would take it from a file system that is full.
  Task<Result<>> ReleaseSegment(SegmentNumber number, uint64_t size) {
    return log_reserve_.ReleaseSegment(number, size, /*keeps_blocks=*/!HasFreeBlocks());
  }

 private:
  Task<Result<>> Measure();
  Task<> KeepLogInAllocatedBlocks();
  Task<Result<>> AllocateForLog(SegmentExtent extent);
  // Whether further mutations could make the unwritten batches depend on blocks that the index may take.
  bool IsLogBacklogFull() const;
  uint64_t GetCheckpointBytes() const;
  // The free bytes that the reserve of the log may allocate.
  uint64_t GetSpareBytes() const;
  // Of the file system, whatever the capacity option.
  uint64_t EstimateFreeBytes() const;
  uint64_t GetUsedBytes() const;
  uint64_t GetReserveBytes() const;

  StoreCore& core_;
  LogReserve log_reserve_{core_};
  Signal measured_{core_.scheduler};
  size_t releasing_task_count_ = 0;  // The calls of PauseLogWhenRunningOut.
  DiskSpace space_;
  uint64_t log_reserve_bytes_ = 0;  // When `space_` was measured.
  uint64_t index_bytes_ = 0;
  uint64_t measured_log_bytes_ = 0;  // The durable bytes that `space_` accounts for.
};

}  // namespace mendfs
