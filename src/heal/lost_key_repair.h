// Restores the records of LostKeys from the peers. See journal/disk-damage.md.
#pragma once

#include "heal/heal_context.h"
#include "heal/peer_monitor.h"

namespace mendfs {

// Must precede the vote. Lists the keys of the lost ranges on one voting peer, and restores those that it
// can.
Task<> ListAndRestoreLostKeys(HealContext& context, PeerMonitor& monitor);

// For a learner. Without a peer's record, its copy of the other peer's could be outdated. `pages` are the
// scans of the next and the previous replica.
void InheritLostKeys(Replica& replica, const std::array<ScanReply, 2>& pages);

// Returns when no key is lost any more.
Task<> RestoreRemainingLostKeys(HealContext& context, const PeerMonitor& monitor);

}  // namespace mendfs
