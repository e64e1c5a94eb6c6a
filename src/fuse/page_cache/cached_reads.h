// Lets `read` use the page cache, on a mount with "-o cached_reads". See journal/cached-reads.md.
//
// The kernel copies pages without a lock, and reports no end of a read. So while a node has cached handles,
// it is pinned to one version of the file's bytes, and gets no other size or page. Each read first checks the
// kernel's attributes. After a change that check fails, and lookups return another node.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// True if the handle that the request opens should be cached.
bool WantsCachedHandle(const Request& request, NodeId node_id, const fuse_file_info& info,
                       const Inode& inode);
// The pages of a closed node outlast their lease, because nothing can use them. Precedes an open, which must
// drop them unless this has cleared `has_unleased_pages`.
Task<> LeaseKeptPages(Adapter& adapter, NodeId node_id);
// Returns false if the handle must be a direct one, and fails with ESTALE if it needs another node. The
// request must not suspend until it has added the handle.
Result<bool> TryAddCachedHandle(const Request& request, NodeId node_id, const fuse_file_info& info,
                                const SnapshotPointer& snapshot);
// Follows the release of the node's last handle.
void UnpinNode(NodeState& node);
// For an open. Fails with ESTALE, after which the kernel looks the name up again, if that finds another node.
Result<> CheckNodeIsAttached(const Request& request, NodeId node_id, bool is_repeated);

// Returns false if the node is pinned to other bytes than those of `snapshot`, or has been outdated before.
bool ConfirmPinnedVersion(Adapter& adapter, NodeId node_id, const SnapshotPointer& snapshot);
// Precedes the choice of a node for a lookup that has found `attributes`.
Task<> DetachChangedNode(Adapter& adapter, const Attributes& attributes);
// Must precede each reply with the node's attributes. Another size would cut or pad a running read.
void KeepPinnedSize(const NodeState& node, Attributes& attributes);
// Must precede an open for writing and a truncation, because the mount's own changes recall no page.
Task<Result<>> OutdatePinnedNodes(Adapter& adapter, FileId file_id);

// Must precede a change while a read may have copied pages of the node. Does nothing unless it is pinned.
Task<> RetainPinnedBytes(Adapter& adapter, NodeId node_id);
// Completes a read that began before the node was outdated, which an error would end early. Fails with ESTALE
// for a page fault, sendfile and splice.
Task<Result<>> ServeOutdatedPageRead(Request& request, NodeId node_id, ByteRange range);

}  // namespace mendfs::fuse
