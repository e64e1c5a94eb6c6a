// Copies the peers' open files. A client reports to two replicas at least, so one that has copied either
// peer knows all open files. Each such exchange also advances the QuorumClock.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Returns false if the copy is incomplete, or the peer does not vote. With `allows_starting` it may be
// starting.
Task<bool> CopyOpenFiles(HealContext& context, size_t peer_index, bool allows_starting = false);

// Never returns. REQUIRES: the replica has been admitted.
Task<> ExchangeOpenFiles(HealContext& context, size_t peer_index);

}  // namespace mendfs
