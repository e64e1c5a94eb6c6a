// Reads one page of a key range from two replicas.
#pragma once

#include <array>

#include "base/task.h"
#include "rpc/replica_set.h"

namespace mendfs {

// Fails with EROFS if the set has no quorum.
Task<Result<std::array<ScanReply, kQuorumSize>>> ScanQuorum(ReplicaSet& set, ScanRequest request);

}  // namespace mendfs
