// Lets a replica reach the clock of other sets, which it does not take from clients beyond its ClockLimit.
#pragma once

#include "server/heal/heal_context.h"
#include "server/replica/clock_limit.h"

namespace mendfs {

// After `limit` has refused a clock, pings every set and adopts the highest clock among the replies.
Task<> FollowClusterClock(HealContext& context, ClockLimit& limit);

}  // namespace mendfs
