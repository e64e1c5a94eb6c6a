// Proves that a set has three copies of everything that it had acknowledged before.
#pragma once

#include "rpc/replica_set.h"

namespace mendfs {

// Returns the epoch if all three members vote in it. Otherwise fails like PassHealBarriers.
Task<Result<Epoch>> GetCommonEpoch(ReplicaSet& set);

// All three members, voting in one epoch, pass the record barrier and then the blob barrier. Fails with
// EAGAIN if one does not, and with EACCES without the admin key.
Task<Result<>> PassHealBarriers(ReplicaSet& set);

}  // namespace mendfs
