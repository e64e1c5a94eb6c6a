// The criteria by which `status` and the spares call a member slow or flapping. See journal/slow-servers.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "cluster/timing.h"

namespace mendfs {

// Of failures that follow each other within Timing::GetStableDuration.
inline constexpr uint32_t kMinFlappingFailureCount = 3;

// The comparison is relative, so no member of an overloaded set is slow. `peer_delay` is the larger of both.
inline bool IsDelayOutlier(Duration delay, Duration peer_delay, const Timing& timing) {
  constexpr int kMinOutlierFactor = 8;
  return delay > std::max(2 * timing.hedge_delay, kMinOutlierFactor * peer_delay);
}

}  // namespace mendfs
