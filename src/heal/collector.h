// Deletes unused orphans and drops old tombstones.
#pragma once

#include "heal/heal_context.h"
#include "heal/parked_orphans.h"

namespace mendfs {

Task<> DeleteUnusedOrphans(HealContext& context, ParkedOrphans& parked_orphans);
Task<> DropOldTombstones(HealContext& context);

}  // namespace mendfs
