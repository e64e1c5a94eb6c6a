// The blobs that a file's extent map references.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>

#include "client/session.h"

namespace mendfs {

// Adds the pages and the data blobs of `map` to `blob_ids`. Fails with E2BIG once that holds `max_count` ids
// and extents remain, and otherwise like LoadExtents. After a failure, `blob_ids` keeps what was found.
Task<Result<>> CollectReferencedBlobs(Session& session, const Key& inode_key, const ExtentMap& map,
                                      std::set<BlobId>& blob_ids, size_t max_count = SIZE_MAX);

}  // namespace mendfs
