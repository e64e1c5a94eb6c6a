// Makes the kernel ask for a node's attributes, which is the only reliable way to lower its i_size.
#pragma once

#include <string>

#include "fuse/request.h"

namespace mendfs::fuse {

Notification MakeReloadNotification(const Adapter& adapter, NodeId node_id);
// Sends a reload that needs a directory's lock. Fails with EPERM after a timeout, because the holder of that
// lock may wait for the caller.
Task<Result<>> ReloadByLookup(Adapter& adapter, Notification notification, std::string path = {});

// For a regular file whose pages are current for `size`. Fails with EPERM if the notification process cannot
// reach the node, and with EAGAIN if i_size exceeds `size` afterwards.
// A reload that lowers i_size should have a `recall_delay`, so that the file does not grow before it ends.
Task<Result<>> ReloadFile(Adapter& adapter, NodeId node_id, pid_t thread_id, uint64_t size, bool lowers_size,
                          PageLeases::RecallDelay recall_delay = {});
// Returns the reply to a reload of a regular file.
Task<Result<Attributes>> GetReloadedAttributes(Adapter& adapter, NodeId node_id);

// Lowers i_size to `size`, also while a READ keeps the page at that offset locked. Fails like ReloadFile.
Task<Result<>> LowerSizeBesideRead(Request& request, NodeId node_id, uint64_t size,
                                   PageLeases::RecallDelay recall_delay);
// True until a reload to less than `size` has removed the pages beyond its size, and has zeroed the rest of
// its last page. It would zero newer bytes too. sendfile may hold that page while it waits for one of the
// others.
bool IsTruncatingPageBelow(const NodeState& node, uint64_t size);

}  // namespace mendfs::fuse
