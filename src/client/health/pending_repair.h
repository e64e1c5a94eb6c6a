// From `server recover`, `recover-keys` or `adopt` until `repair`, an inode without links may still have a
// name: the set may have lost the receipt of its first link, or revived a name that shares its link with the
// current one.
#pragma once

#include "client/session.h"

namespace mendfs {

bool AwaitsRepair(const Membership& membership);
// The successor of `membership` that no longer awaits it.
Membership MakeRepairedMembership(const Membership& membership);

// Whether the deletion of the orphan must wait for `repair`.
Task<Result<bool>> IsKeptForRepair(Session& session, const Key& inode_key, const Value& value);

}  // namespace mendfs
