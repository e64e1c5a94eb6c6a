// What a replica asks its peers about space.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Keeps Replica::space current for one peer. Its replies also serve UpdateCompleteTime.
Task<> PollPeerSpace(HealContext& context, size_t peer_index);

}  // namespace mendfs
