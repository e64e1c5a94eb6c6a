// `server recover` and `server adopt` can return a gate to an earlier state, which would give its slot two
// owners or none. A replica that starts while its set awaits `repair` therefore serves no slot of a grown
// cluster until it has compared the set's gates with the slot maps of all other sets, once for each rollback
// of its store. After an adoption it does so in any cluster, because a backup may precede the growth, and
// again whenever its slot map or layout shows that a gate may have been rolled back.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Must start in the turn in which the replica begins to vote.
Task<> RecoverGates(HealContext& context);

}  // namespace mendfs
