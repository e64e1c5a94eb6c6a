// The steps that a replica takes between opening its store and voting.
#pragma once

#include "server/heal/blobs/blob_copier.h"
#include "server/heal/heal_context.h"
#include "server/heal/membership/incomplete_log.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

// A replica with its disk intact votes once a peer has checked it, and those that `verifier` needs. A learner
// first copies the registers of both peers, or of its predecessor; its blobs follow in the background.
Task<> AdmitReplica(HealContext& context, PeerMonitor& monitor, LogVerifier& verifier, BlobCopier& copier);

}  // namespace mendfs
