// Reads the latest stamps of shards into the session's cache. Afterwards a directory's attributes show every
// earlier change of these shards.
#pragma once

#include "client/directory/latest_stamp.h"

namespace mendfs {

// Waits for a quorum. Caches nothing.
Task<Result<ShardReplies>> ReadShard(Session& session, const Key& guard_key);
// Skips the shards that have no quorum. Returns false if there are any.
Task<bool> ReadAvailableShards(Session& session, FileId directory_id);
// The same for some of the shards.
Task<bool> ReadAvailableShards(Session& session, FileId directory_id, std::vector<Key> guard_keys);
// Waits for all shards instead.
Task<Result<>> ReadAllShards(Session& session, FileId directory_id);

}  // namespace mendfs
