// Names the file data that no member of its set has, for `mendfs fsck`.
#pragma once

#include <functional>
#include <span>

#include "tools/admin/fsck.h"

namespace mendfs {

// Returns the sorted, disjoint ranges of the file whose blob or page `has_blob` denies.
Task<std::vector<ByteRange>> ListLostRanges(Session& session, const Key& inode_key, const Inode& inode,
                                            std::function<bool(const BlobId&)> has_blob);

// Sets the paths of `files` from one scan of all sets. Memory grows with the directories.
Task<Result<>> FindPaths(Session& session, std::span<DamagedFile> files);

}  // namespace mendfs
