#include "storage/space_monitor.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr Duration kBusyInterval = 50ms;
constexpr Duration kIdleInterval = 1s;
constexpr uint64_t kReservedSegmentCount = 8;

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

Task<Result<>> SpaceMonitor::Measure() {
  const uint64_t log_bytes = core_.log.GetWrittenBytes();
  const auto [space, index_bytes] =
      co_await core_.volume.RunJob(WorkQueue::kForeground, [&volume = core_.volume, &index = core_.index] {
        return std::pair(volume.GetSpace(), index.GetDiskBytes());
      });
  CO_ASSIGN_OR_RETURN(space_, space);
  index_bytes_ = index_bytes;
  measured_log_bytes_ = log_bytes;
  co_return {};
}

Task<> SpaceMonitor::Run() {
  do {
    co_await core_.scheduler.Sleep(core_.IsIdle() ? kIdleInterval : kBusyInterval);
  } while (core_.failure.Check(co_await Measure()));
}

uint64_t SpaceMonitor::GetCapacityBytes() const {
  const uint64_t limit = core_.options.capacity_bytes;
  return limit == 0 ? space_.total_bytes : std::min(limit, space_.total_bytes);
}

uint64_t SpaceMonitor::GetFreeBytes() const {
  const uint64_t used_bytes = core_.state.segments.GetTotalBytes() + core_.log.GetOpenBytes() + index_bytes_;
  const uint64_t unmeasured_bytes = core_.log.GetAppendedBytes() - measured_log_bytes_;
  return std::min(SubtractSaturating(GetCapacityBytes(), used_bytes),
                  SubtractSaturating(space_.free_bytes, unmeasured_bytes));
}

uint64_t SpaceMonitor::GetReserveBytes() const {
  // The index needs temporary space for its own compaction.
  const uint64_t segment_reserve = kReservedSegmentCount * core_.superblock.segment_bytes;
  return std::max(GetCapacityBytes() / 100, segment_reserve) + index_bytes_ / 8;
}

uint8_t SpaceMonitor::GetFreeReservePercent() const {
  const uint64_t free_bytes = GetFreeBytes();
  const uint64_t reserve_bytes = GetReserveBytes();
  return free_bytes >= reserve_bytes ? 100 : static_cast<uint8_t>(100 * free_bytes / reserve_bytes);
}

SpaceLevel SpaceMonitor::GetLevel() const {
  const uint8_t percent = GetFreeReservePercent();
  if (percent == 100) return SpaceLevel::kAvailable;
  return percent >= 50 ? SpaceLevel::kFull : SpaceLevel::kExhausted;
}

}  // namespace mendfs
