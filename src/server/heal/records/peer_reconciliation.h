// The substitute for the barrier of two peers that cannot bring each other up to date. It scans all of their
// records. See journal/bug-admission-waits-for-blocked-barrier.md.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Returns once each version that a peer held at the call, or a higher one, is on two replicas, or its key is
// lost. REQUIRES: the replica does not vote yet.
Task<> ReconcilePeers(HealContext& context);

}  // namespace mendfs
