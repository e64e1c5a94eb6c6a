// All users of a node share its pages, so the fence of a process that has lost a lock would raise SIGBUS in
// the others too. A node that only such processes have open, for reading, is therefore isolated: later opens
// get another node of the file. So is one that a bind mount opens for reading beside the open node. An
// isolated node has no writers. See journal/bugs/lost-lock-kills-bystanders.md.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// For an open. Returns true if it has isolated the node, so that the open needs another one.
bool TryIsolateNode(const Request& request, NodeId node_id);
bool HasIsolatedNode(Adapter& adapter, FileId file_id);
// Must precede the acknowledgment of each own change, which recalls no page.
Task<> DropPagesOfIsolatedNodes(Adapter& adapter, FileId file_id);
// True if the process that has opened `handle` has no handle of `node_id`, and `handle` is of a detached
// node.
bool IsIsolatedFrom(Adapter& adapter, uint64_t handle, NodeId node_id);

}  // namespace mendfs::fuse
