// Counts the subdirectories of a shard from its entries, for when the replicas' own counts may be outdated.
#pragma once

#include "client/session.h"

namespace mendfs {

// Does nothing if the count of `shard` is known. Fails with ETIMEDOUT if `deadline` passes before a page.
Task<Result<>> RecountIfUnknown(Session& session, const Key& guard_key, QuorumShard& shard,
                                TimePoint deadline = kNoDeadline);

}  // namespace mendfs
