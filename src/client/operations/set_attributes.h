// Variants of SetAttributes for the mount and the library.
#pragma once

#include "client/operations.h"

namespace mendfs {

// An ftruncate that changes the times and the set-id bits, but no byte. Fails with ERANGE unless the file has
// `size`.
Task<Result<Attributes>> TruncateToCurrentSize(Session& session, const Credentials& credentials,
                                               FileId file_id, uint64_t size, LockFence fence);

// For a file that may be a directory and is not open for writing. Returns times that are as current as those
// of GetAttributes, which costs a read of the inode. SetAttributes omits the changes in unpublished shards.
Task<Result<Attributes>> SetAttributesAndGetTimes(Session& session, const Credentials& credentials,
                                                  FileId file_id, AttributeChanges changes,
                                                  LockFence fence = {});

}  // namespace mendfs
