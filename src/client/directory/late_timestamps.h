// A change of a name that RecentChanges::kMaxCount later ones have overtaken does not change its shard's
// weight, and therefore needs a second stamp. The functions fail with EIO, although the change has committed.
// The caller must then leave it unsettled, for the servers.
#pragma once

#include "client/session.h"

namespace mendfs {

// Reads the entry's shard, and stamps the entry again if that overtakes the change with `clock`.
Task<Result<>> RestampIfOvertaken(Session& session, const Key& entry_key, Clock clock);
// The same for a change that is just chosen. It needs no request if the session soon makes another change.
Task<Result<>> CoverOvertakenChange(Session& session, const Key& entry_key, Clock clock,
                                    StampedChange& change);
// Makes the session's committed rename of a file show in the times of the directory that it has left.
Task<Result<>> RecordSourceRemoval(Session& session, const Key& source_key, const Key& commit_key,
                                   const Receipt& receipt);
// Like SettleKey, for a change whose client may have died before it could stamp it again.
Task<Result<>> SettleAbandonedKey(Session& session, Key key);

}  // namespace mendfs
