// A directory's times. Its shards keep them, so that a create never touches its inode, and
// servers copy them into the inode, so that a stat reads no shard. See journal/directory-stamps.md.
#pragma once

#include <span>

#include "client/session.h"

namespace mendfs {

// A directory's times exceed the wall time of a change by less than this. It is below the duration of a
// change, so that the times of consecutive changes keep their order.
inline constexpr WallTime kMaxTimeOffset = 65536;

// True if the inode's summary is incomplete, and the session has not just read the shards.
bool NeedsShardRead(Session& session, FileId directory_id, const Inode& directory);
// The guard keys of the shards whose changes the inode may lack for longer than Timing::GetSummaryLag, and
// that the session has not just read.
std::vector<Key> ListUnpublishedShards(Session& session, FileId directory_id, const Snapshot& directory);
// Reads the shards, and completes the inode's summary in the background.
Task<> CompleteSummary(Session& session, FileId directory_id);
// Adds the stamps to the inode's summary. Succeeds also if the directory has been removed. `is_complete`
// states that they come from a read of all shards.
Task<Result<>> StoreStamps(Session& session, FileId directory_id, std::span<const ShardStamp> stamps,
                           bool is_complete = false);

// Makes the modification time of `directory` hold until the first change of a name that the session has not
// seen. REQUIRES: the session has just read all shards.
void OverrideModificationTime(Session& session, FileId directory_id, Inode& directory);
// Sets the times. They show the session's own changes, and the shards that it has read.
void ApplyDirectorySummary(Session& session, const Inode& directory, Attributes& attributes);

}  // namespace mendfs
