// A directory's times and link count, which its shards keep so that a create never touches its inode.
#pragma once

#include "client/session.h"

namespace mendfs {

// Reads every shard, and skips those that have no quorum.
Task<ShardTotals> ReadShardSummaries(Session& session, FileId directory_id);

// Shows this session's own changes at once, and those of others within a lease duration.
Task<ShardTotals> LoadDirectorySummary(Session& session, FileId directory_id);
// Reads every shard, and waits for those that have no quorum.
Task<Result<ShardTotals>> LoadCompleteSummary(Session& session, FileId directory_id);

// Returns the summary if that needs no round.
std::optional<ShardTotals> FindDirectorySummary(Session& session, FileId directory_id);
// Keeps a cached summary current through a change by this session.
void RecordEntryChange(Session& session, FileId directory_id, WallTime change_time);
void InvalidateDirectorySummary(Session& session, FileId directory_id);

void ApplyDirectorySummary(const ShardTotals& summary, const Inode& directory, Attributes& attributes);

}  // namespace mendfs
