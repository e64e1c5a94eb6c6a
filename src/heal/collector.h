// Deletes unused orphans and drops old tombstones.
#pragma once

#include "heal/heal_context.h"

namespace mendfs {

Task<> DeleteUnusedOrphans(HealContext& context);
Task<> DropOldTombstones(HealContext& context);

}  // namespace mendfs
