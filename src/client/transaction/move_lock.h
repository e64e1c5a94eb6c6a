// The lock that orders directory moves. A holder that an outage keeps from being settled is deferred: it
// stays listed in the lock, and only a move whose destination is below its directory has to settle it.
#pragma once

#include <vector>

#include "client/session.h"

namespace mendfs {

struct MoveTurn {
  uint64_t sequence = 0;
  std::vector<Intent> deferred_moves;
};

// Waits until the previous move is settled or deferred.
Task<Result<MoveTurn>> TakeMoveLock(Session& session, Intent intent, FileId moved_directory_id);
// Returns false, and does nothing, unless `holder` is on the move lock and needs a set without a quorum.
Task<bool> TryDeferMove(Session& session, const Intent& holder);
// Does nothing unless the value is the move lock and lists the move.
void EraseDeferredMove(Proposal& proposal, OperationId id);
// Afterwards the parent of the move's directory is current, and the move is no longer listed.
Task<Result<>> SettleDeferredMove(Session& session, const Intent& move);

}  // namespace mendfs
