// Finds the directory of "-o subdirectory". A mount that starts during an outage does that in its first
// request.
#pragma once

#include <string>

#include "fuse/adapter.h"

namespace mendfs::fuse {

class Request;

// Makes `adapter.subdirectory` the root node's directory, unless a concurrent call has done so.
Task<Result<>> ResolveMountRoot(Adapter& adapter);

// Precedes the handler of a request while the root is unresolved. `name` is the request's name argument.
Task<Result<>> ResolveRootForRequest(Adapter& adapter, std::string operation, std::string name);

// Whether the request reads or changes a directory below a mounted subdirectory, without a name in it.
bool MayLeaveMountRoot(const Request& request, NodeId node_id, std::string_view operation);
// True if another mount has moved the directory, or one of its ancestors, out of the subdirectory. An
// ancestor that is deleted, or whose set has no quorum, proves nothing.
Task<bool> HasLeftMountRoot(const Request& request, NodeId directory_node_id);

}  // namespace mendfs::fuse
