// The barrier behind `mendfs heal wait`.
#pragma once

#include "client/session.h"

namespace mendfs {

// Returns when all three replicas of every set vote and durably hold every version and every byte that was
// acknowledged before the call. Waits as long as that takes. Fails only with EACCES, without the admin key.
Task<Result<>> WaitForHeal(Session& session);
// The same for one set.
Task<Result<>> WaitForSetHeal(ReplicaSet& set);

}  // namespace mendfs
