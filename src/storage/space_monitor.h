// Tracks the free space of the store, and keeps a reserve for rows, erasures and compaction.
#pragma once

#include <cstdint>

#include "storage/store_core.h"

namespace mendfs {

class SpaceMonitor {
 public:
  explicit SpaceMonitor(StoreCore& core) : core_(core) {}

  Task<Result<>> Measure();
  // Measures periodically.
  Task<> Run();

  uint64_t GetCapacityBytes() const;
  // Accounts for what the store has appended since the latest measurement.
  uint64_t GetFreeBytes() const;
  uint8_t GetFreeReservePercent() const;
  SpaceLevel GetLevel() const;
  // Whether garbage is worth reclaiming at a high cost.
  bool IsTight() const { return GetFreeBytes() < 2 * GetReserveBytes(); }

 private:
  uint64_t GetReserveBytes() const;

  StoreCore& core_;
  DiskSpace space_;
  uint64_t index_bytes_ = 0;
  uint64_t measured_log_bytes_ = 0;  // The durable bytes that `space_` accounts for.
};

}  // namespace mendfs
