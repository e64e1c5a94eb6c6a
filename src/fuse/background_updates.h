// Updates the kernel's copy of an open file without a request, as its page lease requires.
#pragma once

#include "fuse/adapter.h"

namespace mendfs::fuse {

// After the loss of a lock on the file, a fault on a dropped page would raise SIGBUS. The update is then
// skipped, and must be scheduled again when a handle is released.
Task<Result<>> UpdateNodesOfFile(Adapter& adapter, FileId file_id);

// Must precede a reply to CREATE with `size`. Another client may have changed the file before its page lease
// began, and an update can correct that only once the kernel has applied the reply.
void ScheduleUpdateAfterCreate(Adapter& adapter, NodeId node_id, uint64_t size);

}  // namespace mendfs::fuse
