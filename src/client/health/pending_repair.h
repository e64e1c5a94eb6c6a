// From `server recover`, `recover-keys` or `adopt` until `repair`, an inode without links may still have a
// name: the set may have lost the receipt of its first link, or revived a name that shares its link with the
// current one.
#pragma once

#include "client/session.h"

namespace mendfs {

bool AwaitsRepair(const Membership& membership);
// Makes the set await it. Fails with EAGAIN during another change of its membership. REQUIRES: the set has
// just answered, and the caller has the admin key.
Task<Result<>> MarkAwaitingRepair(ReplicaSet& set);
// The successor of `membership` that no longer awaits it.
Membership MakeRepairedMembership(const Membership& membership);

// Whether the set of `entry_key` may have revived that name. REQUIRES: the set has just answered this
// session.
bool MayBeRevivedName(Session& session, const Key& entry_key);
// Keeps the proposal's inode until the set of `entry_key` is repaired, if MayBeRevivedName.
void RecordRevivedName(Session& session, Proposal& proposal, const Key& entry_key);

// Proposes an epoch above `epoch`, which a history that the set has given up may have left in a creation on
// another set. Has no effect unless the set awaits `repair`, or without the admin key.
Task<> ExceedLostEpoch(ReplicaSet& set, Epoch epoch);

// Whether the deletion of the orphan must wait for `repair`.
Task<Result<bool>> IsKeptForRepair(Session& session, const Key& inode_key, const Value& value);

}  // namespace mendfs
