// Lets a thread read the size and the bytes of a file without flushing its own buffered writes.
// See journal/buffered-writes.md.
#pragma once

#include <optional>

#include "fuse/request.h"

namespace mendfs::fuse {

// True if the caller has made the node's latest buffered write.
bool IsBufferingThread(const Request& request, NodeId node_id);

// Each returns nothing if the request needs a flush.
Task<Result<std::optional<Attributes>>> TryGetBufferedAttributes(Request& request, NodeId node_id);
// `version` receives that of the stored bytes.
Task<Result<std::optional<Buffer>>> TryReadBufferedFile(Request& request, NodeId node_id, ByteRange range,
                                                        LockFence fence, ContentVersion& version);

}  // namespace mendfs::fuse
