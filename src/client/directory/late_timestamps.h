// A change of a name does not alter its directory's times if the shard already has a higher stamp. That is
// right unless a program has seen those times and then missed the change, which replicas report (see
// server/replica/observation_table.h). Such a change gets a second stamp. The functions fail with EIO,
// although the change has committed. The caller must then leave it unsettled, for the servers.
#pragma once

#include "client/session.h"

namespace mendfs {

// Needs no request unless ShardCache::MayBeObserved. REQUIRES: the change with `clock` is chosen.
Task<Result<>> RestampIfHidden(Session& session, const Key& entry_key, Clock clock);
// Makes the session's committed rename show in the times of the directory that it has left.
Task<Result<>> RecordSourceRemoval(Session& session, const Key& source_key, const Key& commit_key,
                                   const Receipt& receipt);
// Like SettleKey, for a change whose client may have died before it could stamp it again.
Task<Result<>> SettleAbandonedKey(Session& session, Key key);

}  // namespace mendfs
