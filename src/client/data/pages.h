// Loads the pages of extent maps through the session's cache.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <vector>

#include "client/session.h"

namespace mendfs {

using PagePointer = std::shared_ptr<const Extents>;

// Both fail like FetchBlobs, which can also mean that a newer map has replaced the pages.
Task<Result<std::vector<PagePointer>>> LoadPages(Session& session, const Key& inode_key, const ExtentMap& map,
                                                 std::span<const size_t> page_indexes);
// Returns the data extents within `range`, which must not be empty.
Task<Result<Extents>> LoadExtents(Session& session, const Key& inode_key, const ExtentMap& map,
                                  ByteRange range);

// Makes the replicas keep the file's overwritten blobs for a few round timeouts.
Task<> RequestRetention(Session& session, FileId file_id);

// Runs `load_blobs` on the inode of a regular file, and again on a newer inode if it fails like FetchBlobs.
// Fails with EIO if a blob of the current map is unreadable.
Task<Result<>> ReadContent(Session& session, FileId file_id, const LockFence& fence,
                           absl::FunctionRef<Task<Result<>>(const SnapshotPointer&)> load_blobs);

}  // namespace mendfs
