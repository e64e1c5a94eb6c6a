// The kernel discards a reply if it has applied an older one meanwhile, and then checks the caller against
// the older permissions. Below a directory no further request need follow, so the mount cannot check again.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// True if the node is a directory, and the kernel may have other permissions than those of `attributes`.
bool NeedsPermissionReload(const Request& request, NodeId node_id, const Attributes& attributes);

// Makes the kernel apply the permissions of `attributes` or later ones. Without a file handle that can fail,
// so it also waits until the directory has no cached name: each search then sends a lookup, which the mount
// checks.
Task<Result<>> ReloadPermissions(Request& request, NodeId node_id, Attributes attributes);

// Returns false while the kernel may still use the node's attributes. An invalidation keeps their timeout,
// and the kernel marks them as valid just before it stores the next reply. A search at that moment would pass
// with the old mode, so a directory with cached names first gets a reply without a timeout.
bool InvalidateAttributes(Adapter& adapter, NodeId node_id);

// Follows a chown. Waits until no kernel caches the directory's name, because a chmod through a cached name
// is checked against the cached owner, without a request.
Task<Result<>> RecallCachedName(Adapter& adapter, FileId directory_id);

bool MayExportName(Adapter& adapter, NodeId directory_id);
// Must precede each reply that lets the kernel cache a name in the directory.
void RecordExportedName(Adapter& adapter, NodeId directory_id, Duration timeout);

}  // namespace mendfs::fuse
