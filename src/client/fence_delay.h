// How long a session leaves an undecided intent to its owner before it fences it.
#pragma once

#include <algorithm>

#include "rpc/cluster_client.h"

namespace mendfs {

// With a fixed delay, contenders whose changes take longer than it fence each other until they time out. The
// delay therefore doubles whenever a change of this session is fenced, and resets once that has stopped.
class FenceDelay {
 public:
  explicit FenceDelay(ClusterClient& cluster) : cluster_(cluster) {}

  Duration Get() const {
    return cluster_.scheduler.GetTime() < reset_time_ ? raised_delay_ : cluster_.timing.lock_duration;
  }

  void Raise() {
    raised_delay_ = std::min(2 * Get(), kMaxFactor * cluster_.timing.lock_duration);
    reset_time_ = cluster_.scheduler.GetTime() + kMaxFactor * raised_delay_;
  }

 private:
  static constexpr int kMaxFactor = 8;

  ClusterClient& cluster_;
  Duration raised_delay_{};
  TimePoint reset_time_ = TimePoint::min();
};

}  // namespace mendfs
