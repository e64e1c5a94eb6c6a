// Changes that an operator makes to the store of a stopped server. The caller waits until they are durable.
#pragma once

#include "server/node/node.h"
#include "server/replica/identity.h"

namespace mendfs {

// Drops the addresses that `server replace` stored where the configuration differs, so that it applies again,
// and advances the set's counters.
Result<> AdoptReplica(Scheduler& scheduler, Store& store, const NodeOptions& options);

// Fails with EINVAL unless the store has voted, and its tables agree. It may have retired since.
Result<> CheckSurvivor(Store& store, const ReplicaMetadata& metadata);

// Declares this replica the only copy of its set, at the addresses in `options`. The set starts a new
// history, in which the next member is rebuilt from this replica alone. Loses every change that this replica
// lacks. `peer_server_indexes` replaces the stored peers. Fails as CheckSurvivor does. See
// journal/set-recovery.md.
Result<> DeclareSoleSurvivor(Scheduler& scheduler, Store& store, const NodeOptions& options,
                             std::optional<std::array<size_t, 2>> peer_server_indexes = std::nullopt);

// Lets the older records of a peer replace the lost ones, and makes the set await `repair`.
Result<> AcceptKeyLoss(Store& store, const NodeOptions& options);

}  // namespace mendfs
