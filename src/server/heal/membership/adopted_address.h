// `server adopt` changes only a member's own store, so the member proposes the changes to its set.
#pragma once

#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

// Proposes this server's address while a peer's membership of the same epoch names another one. The peer
// could otherwise never reach it.
Task<> ProposeAdoptedAddress(HealContext& context, const PeerMonitor& monitor);

// After `server adopt` or `server recover-keys`, the set may have an older state than the other sets, so this
// proposes a membership that awaits `repair`, and has the history ids of all known adoptions. The command
// cannot add its id by itself, because one outdated copy would then supersede a working set.
Task<> ProposeOfflineChanges(HealContext& context, const PeerMonitor& monitor);

}  // namespace mendfs
