// Deletes unused orphans and drops old tombstones.
#pragma once

#include "server/heal/heal_context.h"
#include "server/heal/maintenance/open_orphans.h"

namespace mendfs {

Task<> DeleteUnusedOrphans(HealContext& context, OpenOrphans& open_orphans);
Task<> DropOldTombstones(HealContext& context);

}  // namespace mendfs
