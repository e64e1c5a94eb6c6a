// The writeback of shared mappings. The kernel writes whole pages, at any time, so a writeback fails if it
// would undo another mount's change, or if a program on another mount could rely on a lock to see it.
#pragma once

#include <fuse_lowlevel.h>

#include <string_view>

#include "fuse/adapter.h"

namespace mendfs::fuse {

// Records the bytes that the kernel's pages have from `offset`, which is the start of a page.
void RecordPageBytes(NodeState& node, uint64_t offset, std::string_view bytes);
// Follows a truncation or a hole by this mount, for which the kernel zeroes the cached bytes itself.
void ForgetPageBytes(NodeState& node, ByteRange range);

// Serves a WRITE of mapped pages. A failure also fails all later calls of GetWritebackResult, until the
// node's last writable handle is released: the kernel would report it only to the first close.
Task<Result<>> WritePages(Adapter& adapter, NodeId node_id, uint64_t offset, Buffer bytes, LockFence fence);
Result<> GetWritebackResult(const NodeState& node);

// Makes the kernel write back the node's dirty pages, and waits for that.
Task<Result<>> FlushPages(Adapter& adapter, NodeId node_id);
// Must precede a request that may give up a lock on `range`.
Task<Result<>> PrepareUnlock(Adapter& adapter, NodeId node_id, ByteRange range);
// Must follow the release of a lock or a handle. Releases the mapping lock if it has become unnecessary.
Task<> FinishUnlock(Adapter& adapter, NodeId node_id);

// The libfuse callback for the kernel's reply to a retrieve notification, which FlushPages uses as a barrier.
void HandleRetrieveReply(fuse_req_t handle, void* cookie, fuse_ino_t node_id, off_t offset,
                         fuse_bufvec* bytes);

}  // namespace mendfs::fuse
