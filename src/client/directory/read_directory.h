// One step of a listing in the stored order.
#pragma once

#include "client/operations.h"

namespace mendfs {

// Like ReadDirectory, but the result may be empty before the end, and the prefetcher does not learn of it.
// REQUIRES: cursor.shard_index is below the directory's shard count.
Task<Result<std::vector<DirectoryEntry>>> ReadDirectoryPage(Session& session, FileId directory_id,
                                                            DirectoryCursor& cursor);

}  // namespace mendfs
