// The kernel resolves "..", and looks for the cycle of a rename, among its own dentries. A path that starts
// in a working directory or a descriptor sends no lookup that would show another mount's move of that
// directory, but it does send GETATTR. Before that reply, a lookup by the notification process moves the
// dentry.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "fuse/request.h"

namespace mendfs::fuse {

// Fails with ENOENT if `parent_id` has no name for the directory.
Task<Result<std::string>> FindDirectoryName(Adapter& adapter, FileId parent_id, FileId directory_id);

// True if the kernel may have the node under another directory than `parent_id`, which is that of its inode.
bool MayHaveOtherParent(const Request& request, NodeId node_id, FileId parent_id);

// Moves the node's dentry to the directory's current parent. Returns false after a reply with ESTALE, if the
// mount point is covered or detached, or if the kernel's locks stay busy and the caller may hold one. The
// kernel repeats a call by name. Any other caller waits for those locks.
Task<Result<bool>> FollowMove(Request& request, NodeId node_id);

// Must precede each reply that lets the kernel cache the node's name, which a rename then does not look up.
void RecordCachedName(Adapter& adapter, NodeId node_id, Duration timeout);

// For the lookup of `location` after `previous_lookup`. If it may be the target of a rename in which the
// kernel would find a cycle that another mount's move has ended, replies with ESTALE and returns false. The
// repeated call then sends a GETATTR, which must call FollowAncestorMove.
Task<bool> CheckRenameCycle(Request& request, const LookupRecord& previous_lookup, NodeLocation location);
Task<Result<bool>> FollowAncestorMove(Request& request);

// A lookup that has found the directory chooses its node only once the outcome of its move is known.
Task<> WaitForDentryMoves(Adapter& adapter, FileId file_id);

// Returns the node that a lookup by the notification process must get at `name` in `parent_id`, if any.
std::optional<NodeId> FindMovingNode(Adapter& adapter, NodeId parent_id, std::string_view name);
Task<Result<>> HandleMoveLookup(Request& request, fuse_ino_t parent_id, NodeId node_id, std::string name);

}  // namespace mendfs::fuse
