// Restores the records of LostKeys from the peers. See journal/disk-damage.md.
#pragma once

#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

// Must precede the vote. Lists the keys of each lost range on a peer, and restores those that it can.
Task<> ListAndRestoreLostKeys(HealContext& context, PeerMonitor& monitor);

// For a learner. Without one source's record, its copy of the other source's could be outdated.
void InheritLostKeys(Replica& replica, size_t source_index, std::vector<LostKey> keys, bool is_sole_source);

// Returns when no key is lost any more.
Task<> RestoreRemainingLostKeys(HealContext& context, const PeerMonitor& monitor);

}  // namespace mendfs
