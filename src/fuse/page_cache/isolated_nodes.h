// All users of a node share its pages, so the fence of a process that has lost a lock would raise SIGBUS in
// the others too. A node that only such processes have open, for reading, is therefore isolated: later opens
// get another node of the file. See journal/bugs/lost-lock-kills-bystanders.md.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// For an open. Returns true if it has isolated the node, so that the open needs another one.
bool TryIsolateNode(const Request& request, NodeId node_id);
// For a page read. The mount's own changes recall no page, so it fails with EIO if the node is isolated and
// another node of its file is open for writing.
Result<> CheckNoWriterBesideIsolatedNode(Adapter& adapter, NodeId node_id);
// Must precede the reply to an open for writing, and follow the addition of its handle.
Task<> DropPagesOfIsolatedNodes(Adapter& adapter, FileId file_id);
// True if the process that has opened `handle` has no handle of `node_id`, and `handle` is of an isolated
// node.
bool IsIsolatedFrom(Adapter& adapter, uint64_t handle, NodeId node_id);

}  // namespace mendfs::fuse
