// What must hold once the faults have stopped.
#pragma once

#include "base/result.h"
#include "base/task.h"
#include "simulation/recorder.h"
#include "tools/admin/fsck.h"

namespace mendfs {

// Runs fsck, and fails with EUCLEAN and its first problem if there is one.
Task<Result<FsckReport>> CheckConsistency(Session& session);

// Waits for all moves, for the heal and until every work table is empty, runs fsck, and reads the whole tree
// into the history. Fails with EAGAIN if the cluster does not recover, and with EUCLEAN if it is
// inconsistent.
Task<Result<>> RunFinalCheck(Session& session, Recorder& recorder);

}  // namespace mendfs
