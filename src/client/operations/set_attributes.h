// A variant of SetAttributes for the mount.
#pragma once

#include "client/operations.h"

namespace mendfs {

// An ftruncate that changes the times and the set-id bits, but no byte, whatever the file's size is by then.
Task<Result<Attributes>> TruncateToCurrentSize(Session& session, const Credentials& credentials,
                                               FileId file_id, LockFence fence);

}  // namespace mendfs
