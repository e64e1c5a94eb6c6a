// The kernel discards a reply if it has applied an older one meanwhile, and then checks the caller against
// the older permissions. Below a directory no further request need follow, so the mount cannot check again.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// True if the node is a directory, and the kernel may have other permissions than those of `attributes`.
bool NeedsPermissionReload(const Request& request, NodeId node_id, const Attributes& attributes);

// Makes the kernel apply the permissions of `attributes` or later ones, if the notifier can reach the node.
Task<Result<>> ReloadPermissions(Request& request, NodeId node_id, Attributes attributes);

}  // namespace mendfs::fuse
