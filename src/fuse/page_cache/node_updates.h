// Keeps the kernel's size and pages of a regular file current where the kernel uses them without a request.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// Must precede each reply that carries attributes. See SizeHistory::AddReply for `request_time`.
void RecordAttributes(Adapter& adapter, NodeId node_id, const Attributes& attributes,
                      TimePoint request_time = TimePoint::max());
// Must precede the reply to a write, which raises i_size to the end of the range that the kernel asked for.
void RecordWrite(NodeState& node, uint64_t end_offset);

// Raises i_size. REQUIRES: the node's `truncation_count` has not changed since the read of `size` began.
Task<Result<>> RaiseSize(Adapter& adapter, NodeId node_id, uint64_t size,
                         Notification::Kind kind = Notification::Kind::kRaiseSize);
// Must precede the reply to a truncation, so that no raise to an earlier size follows it.
Task<> RecordTruncation(Adapter& adapter, NodeId node_id);
// Follows a change by this mount, which leaves the cached pages current.
void RecordOwnVersion(NodeState& node, ContentVersion old_version, ContentVersion new_version);

// What the kernel needs of the reply that follows an update. It discards the attributes after a notification.
// kCachedSize is for a reply without attributes, after which the caller relies on i_size.
enum class ReplyUse : uint8_t { kNone, kPermissions, kSize, kCachedSize };

// True if the reply may carry the node's attributes only after UpdateNode: a larger i_size would expose the
// zeros at the end of an outdated page.
bool NeedsUpdateBeforeReply(const Request& request, NodeId node_id);

// Returns how long the kernel may cache `attributes`, which UpdateNode has just returned.
Duration ExportUpdatedAttributes(Adapter& adapter, const Attributes& attributes);

// Also during an update, except for the size that it is about to set.
SizeBounds GetKernelSizes(const NodeState& node);
// False if i_size is at most `size`, and no earlier reply or notification can raise it further.
bool MayExceedSize(const Adapter& adapter, const NodeState& node, uint64_t size);
// True while the reply to a SETATTR or LINK can set i_size above `size`, whatever the kernel learns before.
bool HasUnappliedReplyAbove(const Adapter& adapter, const NodeState& node, uint64_t size);
bool HasOutdatedPages(const NodeState& node, const Inode& inode);
// False if the kernel has no pages of the node, and its i_size is that of the latest reply.
bool MayBeOutdated(const NodeState& node);
// Drops the node's pages unless they are current, and corrects its i_size. Returns the current attributes.
// A pinned node keeps its size and pages, and may become outdated.
// A truncation must not wait for it, because the kernel suspends the writeback that it may wait for.
Task<Result<Attributes>> UpdateNode(Request& request, NodeId node_id, ReplyUse reply_use = ReplyUse::kNone);

// Returns the reply to a READ that fills the page cache, and raises i_size to the size in `snapshot`.
// REQUIRES: the caller has a turn from WaitForReadTurn.
Task<Result<Buffer>> ReadPages(Adapter& adapter, NodeId node_id, ByteRange range, SnapshotPointer& snapshot,
                               const PageLeases::Attempt& attempt);

}  // namespace mendfs::fuse
