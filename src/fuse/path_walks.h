// The kernel sends the same GETATTR for the permission check of a path walk as for stat, although only stat
// needs a directory's times. See journal/path-walks.md.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// For a directory whose times need a read of late shards. Returns false if /proc shows that the request's
// system call returns no times. The reply then omits that read, and the kernel must not cache it.
Task<bool> NeedsDirectoryTimes(Request& request, NodeId node_id);

}  // namespace mendfs::fuse
