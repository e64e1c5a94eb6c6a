// flock and fcntl locks, and what the other handlers need to know about them.
#pragma once

#include <fuse_lowlevel.h>

#include "client/locks/file_locks.h"
#include "fuse/request.h"

namespace mendfs::fuse {

void AddLockHandlers(fuse_lowlevel_ops& operations);

}  // namespace mendfs::fuse
