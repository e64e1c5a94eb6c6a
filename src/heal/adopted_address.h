// `server adopt` changes the address of a member only in that member's own store.
#pragma once

#include "heal/heal_context.h"
#include "heal/peer_monitor.h"

namespace mendfs {

// Proposes this server's address while a peer's membership of the same epoch names another one. The peer
// could otherwise never reach it.
Task<> ProposeAdoptedAddress(HealContext& context, const PeerMonitor& monitor);

}  // namespace mendfs
