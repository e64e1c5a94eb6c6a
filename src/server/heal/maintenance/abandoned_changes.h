// Finishes the changes of dead clients. The sweep is apart from the deletion of orphans, whose backlog can be
// long.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

Task<> SettleAbandonedChanges(HealContext& context);

}  // namespace mendfs
