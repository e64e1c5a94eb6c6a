// Checks directly that acknowledged bytes would survive the loss of a disk, which a history shows only
// rarely.
#pragma once

#include "base/result.h"
#include "client/session.h"

namespace mendfs {

// Fails with EUCLEAN if a blob of the file is on fewer than two replicas or, with `waits_for_heal`, on fewer
// than three after WaitForHeal. Passes if the file changes or moves meanwhile or a replica does not answer.
// The result is meaningful only if no disk has been damaged.
Task<Result<>> CheckRedundancy(Session& session, FileId file_id, bool waits_for_heal);

}  // namespace mendfs
