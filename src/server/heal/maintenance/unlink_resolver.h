// Keeps the announcement of an unlink until the link is gone, or no rename that has sent it can still commit.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Never returns.
Task<> ResolveAnnouncedUnlinks(HealContext& context);
// For a replica that may have lost announcements. Returns false if the peer does not answer.
Task<bool> CopyAnnouncedUnlinks(HealContext& context, size_t peer_index);

}  // namespace mendfs
