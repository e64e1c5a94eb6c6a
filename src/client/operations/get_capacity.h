// The capacity of one replica set. operations.h has the sum.
#pragma once

#include "protocol/capacity.h"
#include "rpc/replica_set.h"

namespace mendfs {

// Fails with EROFS if the set has no quorum.
Task<Result<SetCapacity>> GetSetCapacity(ReplicaSet& set);

}  // namespace mendfs
