// Copies the peers' open files. A client reports to two replicas at least, so one that has copied either
// peer knows all open files. Each such exchange also advances the QuorumClock.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Returns false if the peer does not vote, or the copy is incomplete.
Task<bool> CopyOpenFiles(HealContext& context, size_t peer_index);

// Never returns. REQUIRES: the replica has been admitted.
Task<> ExchangeOpenFiles(HealContext& context, size_t peer_index);

}  // namespace mendfs
