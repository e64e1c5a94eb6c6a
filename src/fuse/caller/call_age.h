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

// Must precede the error reply to a request that has waited for an outage.
void RecordRefusal(const Request& request, NodeId node_id);

// open(O_CREAT) checks its permission again under the directory's lock, with a GETATTR that equals the first
// one of a new call. ESTALE tells them apart: under the lock the kernel goes on to the lookup, which counts
// the age, and otherwise it repeats the call, once. Returns true if the GETATTR `request` must get that
// reply.
Task<bool> ProbeQueuedOpen(Request& request, NodeId node_id);
// After a lookup, the next GETATTR may belong to another call.
void RecordLookupAfterProbe(const Request& request);
// For the last request of an open.
void FinishOpenProbe(const Request& request);

}  // namespace mendfs::fuse
