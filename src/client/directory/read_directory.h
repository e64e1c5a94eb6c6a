// One step of a listing in the stored order.
#pragma once

#include "client/operations.h"

namespace mendfs {

// Like ReadDirectory, but the result may be empty before the end, and the prefetcher does not learn of it.
// See ReadDirectoryNames for a false `needs_inodes`.
// REQUIRES: cursor.shard_index is below the directory's shard count.
Task<Result<std::vector<DirectoryEntry>>> ReadDirectoryPage(Session& session, FileId directory_id,
                                                            DirectoryCursor& cursor,
                                                            bool needs_inodes = true);
// ReadDirectory for a caller that looks a name up before it uses its file id. It needs only the directory's
// sets, whereas a new inode or its guards may belong on a set without a quorum.
Task<Result<std::vector<DirectoryEntry>>> ReadDirectoryNames(Session& session, FileId directory_id,
                                                             DirectoryCursor& cursor);

struct ShardLinks {
  std::vector<std::pair<std::string, Link>> links;  // Sorted by name.
  std::optional<std::string> next_name;             // Empty at the end of the shard.
};

// Returns about `row_limit` names of one shard from `first_name` on, with their whole links.
Task<Result<ShardLinks>> ReadShardLinks(Session& session, Key guard_key, std::string first_name,
                                        uint32_t row_limit);

}  // namespace mendfs
