// Logs when a peer begins to miss changes, and when it has caught up.
#pragma once

#include "server/heal/records/digest_exchange.h"

namespace mendfs {

// Keeps ReplicaMetadata::lagging_peers current for this peer. REQUIRES: the replica has been admitted.
Task<> TrackLaggingPeer(HealContext& context, const PeerMonitor& monitor, const DigestExchange& digests,
                        size_t peer_index);

}  // namespace mendfs
