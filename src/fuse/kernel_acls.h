// The kernel's cache of a node's ACLs. It has no timeout: the kernel drops it before each GETATTR, after a
// change, and with an invalidation, and then asks with GETXATTR. See journal/acls.md.
#pragma once

#include <fuse_lowlevel.h>

#include <string>

#include "fuse/request.h"
#include "mendfs/acl.h"

namespace mendfs::fuse {

// Precedes each reply with attributes.
void RecordAclHash(const Adapter& adapter, NodeState& node, uint64_t acl_hash);
// Follows an attempt to change an ACL through the node.
void RecordOwnAclChange(const Adapter& adapter, NodeState& node);
// Precedes RecordAclHash in the reply to a GETATTR.
void RecordDroppedAcls(const Request& request, NodeId node_id);

// Returns the encoded ACL that belongs to the node's latest attributes, or a later one. A permission check
// has just read those, so this needs no server unless the ACLs are new to the node. Fails with ENODATA, but
// returns the mode as an ACL if another client has removed the access ACL since those attributes.
Task<Result<std::string>> GetNodeAcl(Request& request, NodeId node_id, AclType type);

// In the flags of a SETXATTR: the kernel has found that an access ACL of this caller clears the set-gid bit.
inline constexpr unsigned kClearsSetgidFlag = 1U << 30U;
// libfuse 3.14 cannot parse the request of FUSE_SETXATTR_EXT. Converts it to the original one, with that
// flag.
void ConvertSetxattrRequest(fuse_buf& buffer);

}  // namespace mendfs::fuse
