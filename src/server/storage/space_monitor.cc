#include "server/storage/space_monitor.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/saturating.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

constexpr Duration kBusyInterval = 50ms;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kAllocationRetryInterval = 10ms;
// While nothing in the store holds blocks temporarily. The file system can free those of a deleted file late.
constexpr int kMaxIdleAllocationCount = 10;
constexpr uint64_t kReservedSegmentCount = 8;
// Up to this share of the capacity, what the store cannot use counts as overhead of the file system.
constexpr uint64_t kMaxOverheadPercent = 10;
// Compaction may leave this share of the live bytes as garbage.
constexpr uint64_t kUncompactedGarbageDivisor = 8;
// A row takes more memory than space in the index. A wrong estimate costs only a failed attempt.
constexpr uint64_t kMemoryBytesPerIndexByte = 4;

}  // namespace

Task<Result<>> SpaceMonitor::Start() {
  CO_RETURN_IF_ERROR(co_await log_reserve_.Load());
  co_return co_await Measure();
}

Task<Result<>> SpaceMonitor::Measure() {
  const uint64_t log_reserve_bytes = log_reserve_.GetBytes();
  const uint64_t log_bytes = core_.log.GetWrittenBytes();
  const auto [space, index_bytes] =
      co_await core_.volume.RunJob(WorkQueue::kForeground, [&volume = core_.volume, &index = core_.index] {
        return std::pair(volume.GetSpace(), index.GetDiskBytes());
      });
  CO_ASSIGN_OR_RETURN(space_, space);
  index_bytes_ = index_bytes;
  measured_log_bytes_ = log_bytes;
  log_reserve_bytes_ = log_reserve_bytes;
  measured_.NotifyAll();
  co_return {};
}

Task<> SpaceMonitor::Run() {
  TaskScope tasks;
  tasks.Spawn(KeepLogInAllocatedBlocks());
  do {
    if (!core_.failure.Check(co_await log_reserve_.Refill(GetSpareBytes()))) break;
    // A fast log could otherwise use up its reserve, or the free blocks, between two measurements.
    const uint64_t interval_bytes = std::max(std::min(log_reserve_.GetTargetBytes(), space_.free_bytes) / 4,
                                             GetSegmentMarginBytes(core_.superblock));
    co_await core_.log.WaitForWrittenBytes(measured_log_bytes_ + interval_bytes,
                                           core_.scheduler.GetTime() + kBusyInterval);
    if (core_.IsQuiescent() && !core_.log.GetMissingExtent())
      co_await core_.log.WaitForSync(core_.scheduler.GetTime() + kIdleInterval - kBusyInterval);
    if (const std::optional<SegmentExtent> extent = core_.log.GetMissingExtent()) {
      spdlog::info("the disk has no free block, so the log waits for those of segment {}", extent->number);
      if (!core_.failure.Check(co_await AllocateForLog(*extent))) break;
      core_.log.RetryMissingExtent();
    }
  } while (core_.failure.Check(co_await Measure()));
}

// The store's other writers return the blocks that they take, or leave the log to its reserve. None starts
// meanwhile. So only another program can make this end without the extent.
Task<Result<>> SpaceMonitor::AllocateForLog(SegmentExtent extent) {
  Volume& volume = core_.volume;
  // The allocated bytes include the file system's own blocks.
  const uint64_t margin_bytes = GetSegmentMarginBytes(core_.superblock);
  const uint64_t size = extent.size + margin_bytes;
  const auto is_changing_files = [&index = core_.index] { return index.IsChangingFiles(); };
  const auto allocate = [&volume, extent, size] {
    return volume.AllocateSegment(extent.number, size, /*may_create=*/extent.size == 0);
  };
  for (int idle_count = 0; idle_count < kMaxIdleAllocationCount;) {
    const bool is_busy =
        releasing_task_count_ > 0 || co_await volume.RunJob(WorkQueue::kForeground, is_changing_files);
    CO_ASSIGN_OR_RETURN(const uint64_t allocated_bytes,
                        co_await volume.RunJob(WorkQueue::kForeground, allocate));
    CO_RETURN_IF_ERROR(co_await Measure());
    if (allocated_bytes >= size) break;
    if (!is_busy && idle_count++ == 0) {
      CO_RETURN_IF_ERROR(co_await log_reserve_.Shrink(size - allocated_bytes));
    } else {
      co_await core_.scheduler.Sleep(kAllocationRetryInterval);
    }
  }
  co_return {};
}

Task<> SpaceMonitor::WaitUntilLogHasBlocks() {
  while (core_.log.GetMissingExtent()) co_await measured_.Wait();
}

bool SpaceMonitor::IsLogBacklogFull() const {
  const uint64_t backlog_bytes = core_.log.GetAppendedBytes() - core_.log.GetWrittenBytes();
  // The other half is for the mutations that have been admitted already.
  return backlog_bytes > GetSegmentMarginBytes(core_.superblock) &&
         CouldBlockIndexCompaction(core_.state.GetMemoryBytes()) &&
         backlog_bytes > log_reserve_.GetMaxBatchBytes() / 2;
}

LogSpace SpaceMonitor::GetLogSpace() const {
  if (IsLogBacklogFull()) return LogSpace::kExhausted;
  return HasFreeBlocks() ? LogSpace::kAmple : log_reserve_.GetLevel();
}

Task<> SpaceMonitor::KeepLogInAllocatedBlocks() {
  while (true) {
    if (HasFreeBlocks()) {
      co_await measured_.Wait();
    } else {
      log_reserve_.EndSegmentIfUsedUp();
      co_await core_.log.WaitForSync(kNoDeadline);
    }
  }
}

bool SpaceMonitor::HasFreeBlocks(uint64_t byte_count) const {
  return !core_.log.GetMissingExtent() &&
         space_.free_bytes >= byte_count + 2 * GetSegmentMarginBytes(core_.superblock);
}

uint64_t SpaceMonitor::GetCheckpointBytes() const {
  return core_.state.GetMemoryBytes() / kMemoryBytesPerIndexByte;
}

uint64_t SpaceMonitor::GetSpareBytes() const {
  // A log that is short of space leaves only the blocks of a checkpoint, which releases its segments.
  uint64_t kept_bytes = GetReserveBytes() / 2;
  if (log_reserve_.GetLevel() >= LogSpace::kScarce) {
    kept_bytes =
        HasBlocksForCheckpoint() ? GetCheckpointBytes() + 4 * GetSegmentMarginBytes(core_.superblock) : 0;
  }
  return SubtractSaturating(space_.free_bytes, kept_bytes);
}

bool SpaceMonitor::CouldBlockIndexCompaction(uint64_t memory_bytes) const {
  const uint64_t log_bytes = kReservedSegmentCount / 2 * core_.superblock.segment_bytes;
  return EstimateFreeBytes() <
         log_bytes + memory_bytes + core_.index.GetCompactionBytes(index_bytes_ + memory_bytes);
}

bool SpaceMonitor::IsRunningOut() const { return HasFreeBlocks() && CouldBlockIndexCompaction(0); }

Task<> SpaceMonitor::PauseLogWhenRunningOut() {
  ++releasing_task_count_;
  const absl::Cleanup finish_task = [this] { --releasing_task_count_; };
  while (!IsRunningOut()) co_await core_.log.WaitForSync(kNoDeadline);
  CountBranch("log pauses while space is released");
  co_await core_.log.PauseWrites();
}

uint64_t SpaceMonitor::GetCapacityBytes() const {
  const uint64_t limit = core_.options.capacity_bytes;
  return limit == 0 ? space_.total_bytes : std::min(limit, space_.total_bytes);
}

uint64_t SpaceMonitor::GetUsedBytes() const {
  return core_.state.segments.GetTotalBytes() + core_.log.GetOpenBytes() + index_bytes_;
}

uint64_t SpaceMonitor::EstimateFreeBytes() const {
  return SubtractSaturating(space_.free_bytes, core_.log.GetAppendedBytes() - measured_log_bytes_);
}

uint64_t SpaceMonitor::GetFreeBytes() const {
  return std::min(SubtractSaturating(GetCapacityBytes(), GetUsedBytes()), EstimateFreeBytes());
}

uint64_t SpaceMonitor::GetReserveBytes() const {
  const uint64_t segment_reserve = kReservedSegmentCount * core_.superblock.segment_bytes;
  // Repair may take half of the reserve, and the index's compaction must fit in the other half.
  const uint64_t index_reserve = 2 * core_.index.GetCompactionBytes(index_bytes_);
  return std::max(GetCapacityBytes() / 100, segment_reserve) + index_reserve;
}

uint8_t SpaceMonitor::GetFreeReservePercent() const {
  if (GetLogSpace() != LogSpace::kAmple) return 0;
  const uint64_t reserve_bytes = GetReserveBytes();
  return std::max<uint8_t>(100 * std::min(GetFreeBytes(), reserve_bytes) / reserve_bytes, 1);
}

SpaceLevel SpaceMonitor::GetLevel() const {
  const uint8_t percent = GetFreeReservePercent();
  if (percent == 100) return SpaceLevel::kAvailable;
  return percent >= 50 ? SpaceLevel::kFull : SpaceLevel::kExhausted;
}

StoreSpace SpaceMonitor::GetSpace() const {
  const uint64_t capacity_bytes = GetCapacityBytes();
  const uint64_t reserve_bytes = GetReserveBytes();
  const uint64_t free_bytes = GetFreeBytes();
  const uint64_t unused_bytes = SubtractSaturating(capacity_bytes, GetUsedBytes());
  uint64_t overhead_bytes = unused_bytes - free_bytes;
  if (overhead_bytes > log_reserve_bytes_ + capacity_bytes / 100 * kMaxOverheadPercent)
    overhead_bytes = log_reserve_bytes_;
  const uint64_t live_bytes = core_.state.segments.GetLiveBytes();
  // A replay needs the newest segments.
  const uint64_t kept_bytes =
      live_bytes + live_bytes / kUncompactedGarbageDivisor + core_.superblock.segment_bytes;
  return {.capacity_bytes = capacity_bytes,
          .reserve_bytes = reserve_bytes,
          .data_bytes = core_.state.totals.blob_bytes + index_bytes_,
          .usable_bytes = SubtractSaturating(capacity_bytes, reserve_bytes + overhead_bytes),
          .available_bytes = SubtractSaturating(free_bytes, reserve_bytes),
          .growth_bytes = SubtractSaturating(unused_bytes, reserve_bytes + overhead_bytes),
          .reclaimable_bytes = SubtractSaturating(core_.state.segments.GetTotalBytes(), kept_bytes)};
}

}  // namespace mendfs
