// A directory's times. Its shards keep them, so that a create never touches its inode, and
// servers copy them into the inode, so that a stat reads no shard. See journal/directory-times.md.
#pragma once

#include "client/session.h"

namespace mendfs {

// A directory's times exceed the wall time of a change by less than this. It is below the duration of a
// change, so that the times of consecutive changes keep their order.
inline constexpr WallTime kMaxTimeOffset = 65536;

bool HasCompleteSummary(const Inode& directory);
// True if the inode's summary is incomplete or may be outdated, and the session has not just read the shards.
bool NeedsShardRead(Session& session, FileId directory_id, const Inode& directory);
// Reads the shards, and completes the inode's summary in the background.
Task<> CompleteSummary(Session& session, FileId directory_id);
// Merges `summary` into that of the inode. Succeeds also if the directory has been removed.
Task<Result<>> StoreSummary(Session& session, FileId directory_id, const DirectorySummary& summary);
// Marks the shard's state as outdated if the inode lacks `change`, so that other clients read the shards.
// The next summary from a server replaces that.
Task<Result<>> InvalidateShardState(Session& session, UnpublishedChange change);

// Makes the modification time of `directory` hold until the first change of a name that the session has not
// seen. REQUIRES: the session has just read all shards.
void OverrideModificationTime(Session& session, FileId directory_id, Inode& directory);
// Sets the times. They show the session's own changes, and the shards that it has read.
void ApplyDirectorySummary(Session& session, const Inode& directory, Attributes& attributes);

}  // namespace mendfs
