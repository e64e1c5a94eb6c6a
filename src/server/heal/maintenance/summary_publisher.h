// Sends the summaries of this replica's changed shards to the sets of their directories' inodes.
#pragma once

#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"
#include "server/heal/records/digest_exchange.h"

namespace mendfs {

// Never returns. Each replica that stored a change publishes it, so the loss of one delays nothing.
Task<> PublishSummaries(HealContext& context, const PeerMonitor& monitor, const DigestExchange& digests);

}  // namespace mendfs
