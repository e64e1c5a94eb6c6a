// A client that sends invalid values during the workload. The other checkers show that nobody else is
// affected.
#pragma once

#include "simulation/history.h"
#include "support/simulated_cluster.h"

namespace mendfs {

// Sends a few values to the keys of the latest operations in `history`. Sets `verdict` if a server accepts
// one.
Task<> SendInvalidValues(Session& session, Random& random, const History& history, Result<>& verdict);

}  // namespace mendfs
