// The operator's part when a server refuses files, or asks for `repair`.
#pragma once

#include "support/simulated_cluster.h"

namespace mendfs {

// Whether `server` has lost keys, and each holder of each one lacks a blob of its undecided version. It
// examines a copy of the disk, because a restart could hide another cause.
Task<bool> AreAllLostKeysDamaged(SimulatedClient& administrator, SimulatedServer& server);

// `mendfs server recover-keys --accept-data-loss`, and then `mendfs repair`, which must find no problem.
// Stores each error in `verdict` at once, because the end of the run cancels the task.
Task<> RecoverLostKeys(SimulatedClient& administrator, SimulatedServer& server, Result<>& verdict);

// `mendfs repair`, as `status` asks after a rollback that was detected late. It must find no problem.
Task<> RepairAfterHeal(SimulatedClient& administrator, Result<>& verdict);

}  // namespace mendfs
