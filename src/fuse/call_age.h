// How long a system call has waited for an inode's lock in the kernel, which sends no request meanwhile. The
// permission check precedes that lock, and sends a GETATTR unless the kernel still caches the attributes.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// Precedes each reply with attributes. Returns the timeout to send, which is zero while calls may be
// queueing.
Duration RecordAttributeTimeout(const Request& request, NodeId node_id, Duration timeout);
void RecordAttributeRequest(const Request& request);

// A lower bound. REQUIRES: the request's system call has checked its permission on the node.
Duration GetCallAge(const Request& request, NodeId node_id);

}  // namespace mendfs::fuse
