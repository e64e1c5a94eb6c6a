// Sends the known moves to the members that have missed them or have a new store, and stops the replicas
// that `server recover` has declared lost.
#pragma once

#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"
#include "server/node/abandoned_addresses.h"

namespace mendfs {

Task<> AnnounceMoves(HealContext& context, PeerMonitor& monitor, AbandonedAddresses& addresses);

}  // namespace mendfs
