// Sends the latest stamps of this replica's changed shards to the sets of their directories' inodes.
#pragma once

#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

// Never returns. Each replica that stored a change publishes it, so the loss of one delays nothing.
Task<> PublishSummaries(HealContext& context, const PeerMonitor& monitor);

}  // namespace mendfs
