// Reads one page of a key range from two replicas.
#pragma once

#include <array>

#include "base/task.h"
#include "rpc/replica_set.h"

namespace mendfs {

using ScanReplies = std::array<ScanReply, kQuorumSize>;

// Fails with EROFS if the set has no quorum, and with kIsRedirected if it does not serve a scanned shard.
Task<Result<ScanReplies>> ScanQuorum(ReplicaSet& set, ScanRequest request, RequestFlags flags = {});
// For a range within one slot. Asks the set that serves it.
Task<Result<ScanReplies>> ScanSlot(ClusterClient& cluster, ScanRequest request);

}  // namespace mendfs
