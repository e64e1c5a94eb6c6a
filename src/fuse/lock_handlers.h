// flock and fcntl locks, and what the other handlers need to know about them.
#pragma once

#include <fuse_lowlevel.h>

#include "client/file_locks.h"
#include "fuse/request.h"

namespace mendfs::fuse {

void AddLockHandlers(fuse_lowlevel_ops& operations);

// For I/O through the descriptor `info`. Without one, the fence admits everything.
LockFence MakeLockFence(const Request& request, fuse_ino_t node_id, const FileInfo& info);

}  // namespace mendfs::fuse
