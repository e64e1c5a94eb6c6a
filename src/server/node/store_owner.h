// Keeps a server from modifying, setting aside or deleting the store of another server.
#pragma once

#include "server/node/node.h"

namespace mendfs {

// Fails with EINVAL if the label of the store, or of one that was set aside, names another server. It reads
// nothing else, so it precedes recovery and works on a store with any other damage.
Task<Result<>> CheckOwnerLabels(Disk& disk, const NodeOptions& options);
// The same for a store that cannot be opened and may lack an intact label, from what remains of its metadata.
Task<Result<>> CheckOwnerOfUnusableStore(Disk& disk, const NodeOptions& options);
// Whether the label or the metadata of the closed store names this server.
Task<bool> IsProvenOwner(Disk& disk, const NodeOptions& options);
// REQUIRES: LoadMetadata has accepted the store. A failure is only logged, because a full disk must still
// serve.
Task<> SaveOwnerLabel(Disk& disk, const NodeOptions& options);

}  // namespace mendfs
