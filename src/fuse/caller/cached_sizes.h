// Keeps the SizeHistory of a file that is open for writing, and refuses the requests that it makes ambiguous.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// Must precede the reply that opens `handle` for writing.
void StartSizeHistory(NodeState& node, uint64_t handle);
// Must precede the reply to a request that holds the inode's lock, if it writes or allocates up to
// `end_offset`.
void RecordLockedWrite(const Request& request, NodeId node_id, uint64_t end_offset);

// For a request under the inode's lock, whose argument `size` may be an outdated i_size. Returns EINTR, which
// most programs and runtimes repeat, or EIO if the repetition would be as ambiguous.
Error RefuseOutdatedSize(const Request& request, NodeId node_id, uint64_t handle, uint64_t size,
                         std::string_view question);

}  // namespace mendfs::fuse
