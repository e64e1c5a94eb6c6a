// Changes that an operator makes to the store of a stopped server. The caller waits until they are durable.
#pragma once

#include "server/node.h"

namespace mendfs {

// Drops the addresses that `server replace` stored where the configuration differs, so that it applies again.
Result<> ForgetStoredAddresses(Store& store, const NodeOptions& options);

// Declares this replica the only copy of its set, at the addresses in `options`. The set starts a new epoch,
// in which the next member is rebuilt from this replica alone. Loses every change that this replica lacks.
// Fails with EINVAL if the replica was itself being rebuilt. See journal/set-recovery.md.
Result<> DeclareSoleSurvivor(Scheduler& scheduler, Store& store, const NodeOptions& options);

}  // namespace mendfs
