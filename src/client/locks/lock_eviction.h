// Removes the file locks of holders that have stopped renewing them.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/session.h"
#include "protocol/lock_holders.h"

namespace mendfs {

// Evicts those of `holders` that have not renewed since. Returns true if there was one.
Task<Result<bool>> EvictHolders(Session& session, Key inode_key, LockHolders holders);

// Evicts the holders that satisfy `is_obstacle` and have not renewed for Timing::file_lock_timeout, although
// they could have. Returns true if there was one. While the servers cannot reach each other, it measures that
// time itself, unless `is_interrupted` ends the wait.
Task<bool> EvictSilentHolders(Session& session, FileId file_id,
                              absl::FunctionRef<bool(const LockHolder&)> is_obstacle,
                              absl::FunctionRef<bool()> is_interrupted);

}  // namespace mendfs
