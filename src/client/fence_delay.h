// How long a session leaves an undecided intent to its owner before it fences it.
#pragma once

#include <algorithm>

#include "rpc/cluster_client.h"

namespace mendfs {

// With a fixed delay, contenders whose changes take longer than it fence each other until they time out. The
// delay therefore doubles whenever a change of this session is fenced, and resets once that has stopped.
// Its limit bounds the wait for a dead client. At the limit, the fenced session backs off instead.
class FenceDelay {
 public:
  explicit FenceDelay(ClusterClient& cluster) : cluster_(cluster) {}

  Duration Get() const {
    return cluster_.scheduler.GetTime() < reset_time_ ? raised_delay_ : cluster_.timing.lock_duration;
  }

  // How long to pause after a fenced attempt that took `attempt_duration`, so that a contender can finish.
  Duration DrawBackOff(Duration attempt_duration) const {
    if (Get() < kMaxFactor * cluster_.timing.lock_duration) return {};
    return cluster_.scheduler.DrawDuration(
        std::min(kBackOffFactor * attempt_duration, cluster_.timing.round_timeout));
  }

  void Raise() {
    raised_delay_ = std::min(2 * Get(), kMaxFactor * cluster_.timing.lock_duration);
    reset_time_ = cluster_.scheduler.GetTime() + kResetFactor * raised_delay_;
  }

 private:
  static constexpr int kMaxFactor = 3;
  static constexpr int kResetFactor = 20;
  static constexpr int kBackOffFactor = 8;

  ClusterClient& cluster_;
  Duration raised_delay_{};
  TimePoint reset_time_ = TimePoint::min();
};

}  // namespace mendfs
