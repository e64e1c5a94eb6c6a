// A directory's times and link count, which its shards keep so that a create never touches its inode.
#pragma once

#include "client/session.h"

namespace mendfs {

// Reads every shard, and skips those that have no quorum.
Task<ShardTotals> ReadShardSummaries(Session& session, FileId directory_id);

// Shows this session's own changes at once, and those of others within a lease duration.
Task<ShardTotals> LoadDirectorySummary(Session& session, FileId directory_id);
// Reads every shard that has a quorum. The result, and every later one, shows all earlier changes.
Task<ShardTotals> RefreshDirectorySummary(Session& session, FileId directory_id);
// The same, but waits for the shards that have no quorum.
Task<Result<ShardTotals>> LoadCompleteSummary(Session& session, FileId directory_id);

// Returns the summary if that needs no round, or null. The pointer is valid until the next suspension.
const ShardTotals* FindDirectorySummary(Session& session, FileId directory_id);
// Keeps a cached summary current through a change by this session.
void RecordNameChange(Session& session, FileId directory_id, const NameChange& change);
// The same for the source of a committed rename, which its shard may not show yet.
void RecordOutgoingRename(Session& session, const Key& source_key, const Receipt& receipt);
void InvalidateDirectorySummary(Session& session, FileId directory_id);

// Makes the modification time of `directory` hold until the first change of a name that `summary` lacks.
void OverrideModificationTime(const ShardTotals& summary, Inode& directory);
void ApplyDirectorySummary(const ShardTotals& summary, const Inode& directory, Attributes& attributes);

}  // namespace mendfs
