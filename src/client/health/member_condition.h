// The criteria by which `status` and the spares call a member slow or flapping. See journal/slow-servers.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "cluster/timing.h"
#include "protocol/server_status.h"

namespace mendfs {

// Of failures that follow each other within Timing::GetStableDuration.
inline constexpr uint32_t kMinFlappingFailureCount = 3;

// The comparison is relative, so no member of an overloaded set is slow. `peer_delay` is the larger of both.
inline bool IsDelayOutlier(Duration delay, Duration peer_delay, const Timing& timing) {
  constexpr int kMinOutlierFactor = 8;
  return delay > std::max(2 * timing.hedge_delay, kMinOutlierFactor * peer_delay);
}

// A set is as large as its smallest member, and deletes its trash when it runs full. Only an operator
// therefore chooses a spare that would shrink the set of `voter` and leave it little space.
inline bool IsSpareTooSmall(uint64_t capacity_bytes, uint64_t usable_bytes, const SpaceReport& voter) {
  constexpr uint64_t kMinCapacityPercent = 99;
  constexpr uint64_t kMaxUsedPercent = 75;
  return capacity_bytes < voter.set_capacity_bytes / 100 * kMinCapacityPercent &&
         voter.data_bytes > usable_bytes / 100 * kMaxUsedPercent;
}

}  // namespace mendfs
