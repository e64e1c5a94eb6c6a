// Names the file data that no member of its set has, for `mendfs fsck`.
#pragma once

#include <functional>
#include <span>

#include "tools/admin/fsck.h"

namespace mendfs {

// Returns the sorted, disjoint ranges of the file whose page is absent, or that lie beyond the size of their
// blob.
Task<std::vector<ByteRange>> ListLostRanges(Session& session, const Key& inode_key, const Inode& inode,
                                            std::function<uint32_t(const BlobId&)> get_blob_size);

// Sets the paths of `files` from one scan of all sets. Memory grows with the directories.
Task<Result<>> FindPaths(Session& session, std::span<DamagedFile> files);

}  // namespace mendfs
