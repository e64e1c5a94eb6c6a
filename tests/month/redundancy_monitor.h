// Measures, as `mendfs status` would, for how long the sets lack a quorum or a third copy.
#pragma once

#include "client/session.h"

namespace mendfs {

// Each is a sum over the sets.
struct RedundancyTimes {
  Duration without_quorum{};
  Duration with_two_copies{};  // Two members vote and are current, but not the third.
};

// Adds to `times` until it is cancelled. Samples each second.
Task<> MonitorRedundancy(Session& session, RedundancyTimes& times);

}  // namespace mendfs
