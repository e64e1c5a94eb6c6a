// A replica whose log is not known to be complete may have lost changes that it acknowledged. Each is on one
// peer, and is safe once the other peer has it too. See journal/bug-lost-writes-beside-lagging-peer.md.
#pragma once

#include "server/heal/records/digest_exchange.h"

namespace mendfs {

// Keeps ReplicaMetadata::lagging_peers current for this peer. REQUIRES: the replica has been admitted.
Task<> TrackLaggingPeer(HealContext& context, const PeerMonitor& monitor, const DigestExchange& digests,
                        size_t peer_index);
// Returns once the replica with such a log may vote.
Task<> WaitUntilPeersAgree(HealContext& context, const PeerMonitor& monitor);

}  // namespace mendfs
