// Reads the summaries of shards into the session's cache. Afterwards a directory's attributes show every
// earlier change of these shards.
#pragma once

#include "client/session.h"

namespace mendfs {

Task<Result<QuorumShard>> ReadShard(Session& session, const Key& guard_key);
// Skips the shards that have no quorum. Returns false if there are any.
Task<bool> ReadAvailableShards(Session& session, FileId directory_id);
// Waits for them instead.
Task<Result<>> ReadAllShards(Session& session, FileId directory_id);

}  // namespace mendfs
