// Finishes the changes of dead clients, deletes unused orphans and drops old tombstones.
#pragma once

#include "heal/heal_context.h"

namespace mendfs {

Task<> SettleAbandonedChanges(HealContext& context);
Task<> DropOldTombstones(HealContext& context);

}  // namespace mendfs
