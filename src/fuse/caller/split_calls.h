// Keeps a read or write of up to kMaxAtomicBytes atomic if the kernel splits it, because its buffers touch
// more pages than a request holds. The parts have no mark, so the first one reads the call from /proc and
// performs all of it. Does nothing on a connection whose requests are large enough. See
// journal/kernel-limits.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "fuse/request.h"

namespace mendfs::fuse {

// False if the request is certainly a whole call, or its call cannot be inspected.
bool MayBeCallPart(const Request& request, uint64_t handle, size_t length);

// Returns the reply to the READ of `range`. Calls `read` at most once.
Task<Result<Buffer>> ReadCallPart(Request& request, NodeId node_id, uint64_t handle, ByteRange range,
                                  absl::FunctionRef<Task<Result<Buffer>>(ByteRange)> read);

// Returns what the WRITE of `part` must write: all bytes of the call for its first part, and none for the
// others. If that write fails, ForgetCallParts must follow.
Task<Result<Buffer>> GetBytesToWrite(Request& request, NodeId node_id, uint64_t handle, uint64_t offset,
                                     Buffer part, bool has_append_mode);
void ForgetCallParts(const Request& request, uint64_t handle);

}  // namespace mendfs::fuse
