// Saves the pages that the kernel writes back. The kernel marks them clean whatever the reply, so the mount
// keeps them until they are saved. It writes whole pages, at any time, so a save keeps
// another mount's change, and fails if a program on another mount could rely on a lock to see it.
#pragma once

#include <string_view>

#include "fuse/adapter.h"

namespace mendfs::fuse {

void RecordDiscardedPages(Adapter& adapter, NodeId node_id, WriterState& writers, const Error& error);
// Serves a WRITE of mapped pages. Only a conflict, a lost lock or the limit of unsaved pages discards them.
// That fails all later calls of GetWritebackResult, until the node's last writable handle is released.
Task<> WritePages(Adapter& adapter, NodeId node_id, uint64_t offset, Buffer bytes);
// Waits for the pages that have been written back. After an error they stay unsaved, and the attempts go on.
Task<Result<>> WaitForSavedPages(Adapter& adapter, NodeId node_id, ByteRange range = {0, kMaxFileBytes});
// Must precede a new name of the node, which publishes its file and, for a directory, the files below it.
Task<Result<>> WaitForPublishedPages(Adapter& adapter, NodeId node_id);
Result<> GetWritebackResult(const NodeState& node);
// For fsync and close. EROFS would promise that the pages are never applied.
Result<> ConvertSaveResult(Result<> result);

}  // namespace mendfs::fuse
