// The kernel looks up the names of a rename or rmdir, and applies the result of the request to the nodes that
// it has found. These functions keep that right if another client changes the names in between.
#pragma once

#include <absl/functional/function_ref.h>

#include "fuse/request.h"

namespace mendfs::fuse {

// Returns whether the caller is in a rename or a removal, if /proc shows that.
Task<std::optional<bool>> IsChangingName(Request& request);

// Returns true if the lookup that found `found` may be that of a rename's target, whose `source` was the same
// file and has been removed since. The kernel would then report success without a request.
Task<bool> MayHideLostSource(Request& request, LookupRecord source, FoundLink found);

// Must follow each lookup. A repeated call can wait for any time for the kernel's locks before it.
void RecordTargetLookup(const Request& request, const NodeLocation& location);

// Returns true if the lookup may be that of the target of a call that ChangeTarget has made the kernel
// repeat.
Task<bool> IsRetriedTarget(Request& request, NodeLocation location);

// A failed lookup ends such a call without a request.
void RecordFailedLookup(const Request& request, const NodeLocation& location);

// Returns the link that the kernel has found at `location` for this request.
NodeLink FindKernelLink(const Request& request, const NodeLocation& location);

// Runs `change`, which removes or replaces `target`, unless the kernel has found a directory there that has
// moved since: it would mark that one as removed. Returns false after a reply that makes it repeat the call.
Task<Result<bool>> ChangeTarget(Request& request, NodeLocation target,
                                absl::FunctionRef<Task<Result<>>()> change);

}  // namespace mendfs::fuse
