// What a replica asks its peers about space.
#pragma once

#include "heal/heal_context.h"

namespace mendfs {

// Keeps Replica::space current for one peer.
Task<> PollPeerSpace(HealContext& context, size_t peer_index);

// Returns once the disk of this learner is large enough for the data of the set. Until then the learner
// reports the size that it needs, and changes nothing on its peers.
Task<> WaitUntilDataFits(HealContext& context);

}  // namespace mendfs
