// Derives the announcements that a salvage of the index has dropped from the receipts of all sets. See
// journal/bugs/link-count-lags-behind-rename.md.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Returns once the replica lacks no announcement of an acknowledged change. It must not vote before.
// REQUIRES: its log is verified, and a lease duration has passed since its start.
Task<> RestoreLostAnnouncements(HealContext& context);

Task<Outcome<PendingUnlinks>> ListPendingUnlinks(Replica& replica, const ListPendingUnlinksRequest& request);

}  // namespace mendfs
