// Keeps the kernel's size and pages of a regular file current where the kernel uses them without a request.
#pragma once

#include "fuse/adapter.h"

namespace mendfs::fuse {

// Must precede each reply that carries attributes.
void RecordAttributes(Adapter& adapter, NodeId node_id, const Attributes& attributes);
// Must precede the reply to a write, which raises i_size to the end of the range that the kernel asked for.
void RecordWrite(NodeState& node, uint64_t end_offset);

// Raises i_size. REQUIRES: the node's `truncation_count` has not changed since the read of `size` began.
Task<Result<>> RaiseSize(Adapter& adapter, NodeId node_id, uint64_t size);
// Must precede the reply to a truncation, so that no raise to an earlier size follows it.
Task<> RecordTruncation(Adapter& adapter, NodeId node_id, uint64_t size);

// False if the kernel has no pages of the node, and its i_size is that of the latest reply.
bool MayBeOutdated(const NodeState& node);
// Drops the node's pages unless they are current, and corrects its i_size. Returns the current attributes.
// A truncation must not wait for it, because the kernel suspends the writeback that it may wait for.
Task<Result<Attributes>> UpdateNode(Adapter& adapter, NodeId node_id);

// Serves a READ that fills the page cache.
Task<Result<Buffer>> ReadPages(Adapter& adapter, NodeId node_id, uint64_t offset, uint32_t length,
                               LockFence fence);

}  // namespace mendfs::fuse
