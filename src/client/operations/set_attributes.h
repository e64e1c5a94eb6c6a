// A variant of SetAttributes for the mount.
#pragma once

#include "client/operations.h"

namespace mendfs {

// An ftruncate that changes the times and the set-id bits, but no byte. Fails with ERANGE unless the file has
// `size`.
Task<Result<Attributes>> TruncateToCurrentSize(Session& session, const Credentials& credentials,
                                               FileId file_id, uint64_t size, LockFence fence);

}  // namespace mendfs
