// Stores the undecided record of a peer on this replica, which may have lost its own vote for it.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// The peers' promises and this replica are a quorum for `ballot`, so this is the first vote of an ordinary
// rewrite. `value` is that of `record`, the highest among the promises. Returns false if a blob is
// unavailable, or the replica refuses the value.
Task<bool> AcceptRewrite(HealContext& context, const Key& key, const Record& record, const Value& value,
                         Ballot ballot);

}  // namespace mendfs
