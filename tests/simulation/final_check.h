// What must hold once the faults have stopped.
#pragma once

#include "base/result.h"
#include "base/task.h"
#include "simulation/recorder.h"
#include "support/simulated_cluster.h"
#include "tools/admin/fsck.h"

namespace mendfs {

// Runs fsck, and fails with EUCLEAN and its first problem if there is one.
Task<Result<FsckReport>> CheckConsistency(Session& session);

// Waits for all moves, for the heal and until every work table is empty, runs fsck, and reads the whole tree
// into the history. Fails with EAGAIN if the cluster does not recover, and with EUCLEAN if it is
// inconsistent.
Task<Result<>> RunFinalCheck(Session& session, Recorder& recorder);

// Runs fsck, `rebalance status` and the removal of each drained set, each in a new session that has only the
// original configuration, as a command does. REQUIRES: RunFinalCheck has passed for `session`.
Task<Result<>> CheckCommandsInNewSessions(SimulatedCluster& cluster, Session& session);

}  // namespace mendfs
