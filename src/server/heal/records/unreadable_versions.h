// A version that one peer holds without its blobs may have been chosen with a vote that this replica has
// lost. No rewrite can complete it, and a vote of this replica could revert it. See
// journal/bugs/admission-waits-for-blocked-barrier.md.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Adds `key` to the lost keys, and returns true, if the peers' highest version is of that kind.
// REQUIRES: the replica does not vote yet.
Task<bool> MarkLostIfUnreadable(HealContext& context, const Key& key);

}  // namespace mendfs
