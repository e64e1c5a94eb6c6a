// The steps that a replica takes between opening its store and voting.
#pragma once

#include "heal/heal_context.h"
#include "heal/peer_monitor.h"

namespace mendfs {

// A replica with its disk intact votes once a peer has checked it. A learner first moves both peers to a new
// epoch and copies their registers; its blobs follow in the background.
Task<> AdmitReplica(HealContext& context, PeerMonitor& monitor);

}  // namespace mendfs
