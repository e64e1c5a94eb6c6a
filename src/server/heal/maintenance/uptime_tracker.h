// Records the latest intervals of the logical clock in which this server has seen its set run.
#pragma once

#include <vector>

#include "protocol/keeper_state.h"
#include "server/heal/heal_context.h"

namespace mendfs {

class UptimeTracker {
 public:
  explicit UptimeTracker(HealContext& context) : context_(context) {}

  // Must be called after each Timing::lease_duration. A much later call counts as the end of an outage.
  void RecordSample();
  void AddIntervalsTo(KeeperState& state) const;

 private:
  HealContext& context_;
  std::vector<UptimeInterval> intervals_;
  std::optional<TimePoint>
      sample_time_;  // Of the end of the last interval, unless an outage has followed it.
};

}  // namespace mendfs
