// A server that is no member of a set: a spare, an empty disk whose index a set still names, or a retired
// member. Each joins a set in the same way. See journal/spares.md.
#pragma once

#include "server/node/node.h"
#include "server/replica/identity.h"

namespace mendfs {

// Succeeds once the store has joined a set as a learner. Fails with kReleaseCode, with kQuarantineCode, with
// ESTALE if the store is outdated, or with an error that needs an operator. REQUIRES: `metadata` is durable,
// and not a member's.
Task<Result<>> RunStandby(Scheduler& scheduler, Network& network, Disk& disk, Store& store,
                          const NodeOptions& options, ReplicaMetadata metadata);

}  // namespace mendfs
