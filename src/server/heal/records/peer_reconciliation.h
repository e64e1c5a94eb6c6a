// Replaces the votes that a replica may have lost with the end of its log. A change that it acknowledged is
// on one peer at least, which counts it as undecided unless that peer's check has detected the loss. See
// journal/admission.md.
#pragma once

#include <vector>

#include "server/heal/heal_context.h"

namespace mendfs {

// `headers` are those of one peer or both, after their check of this replica. Returns true once each
// version that only one of them held at the call, or a higher one, is on two replicas, or its key is lost.
// Returns false if one of them fails to answer. REQUIRES: the replica does not vote yet, and
// `fence_clock` is above the peers' clocks at its start.
Task<bool> ReconcilePeers(HealContext& context, std::vector<PeerHeader> headers, Clock fence_clock);

}  // namespace mendfs
