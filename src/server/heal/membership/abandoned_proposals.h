// Decides a proposed membership whose proposer has gone. It could otherwise take effect much later, together
// with the next replacement.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

Task<> FinishAbandonedProposals(HealContext& context);

}  // namespace mendfs
