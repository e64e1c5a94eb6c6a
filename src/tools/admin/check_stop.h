// The decision behind `mendfs server check-stop`.
#pragma once

#include <set>

#include "client/session.h"
#include "tools/admin/heal_summary.h"

namespace mendfs {

// Succeeds if evidence gathered during the call shows, for the set of each server, that
// - both remaining servers vote, have space and complete a disk write,
// - they accept the client key, and no client has failed to reach them, and
// - both hold every record, and one of them every blob, that was acknowledged before the call.
// For a retired server, any two members of its former set count as the remaining ones.
// Otherwise it fails with EBUSY and the reason. It waits up to `repair_timeout` for the last condition.
// REQUIRES: the sessions hold the admin key and the client key, and the indexes are in range.
Task<Result<>> CheckStop(Session& admin_session, Session& client_session, std::set<size_t> server_indexes,
                         Duration repair_timeout);

// Returns once the two peers of the member hold all that their set has acknowledged. It does not wait for the
// member, which may be slow. REQUIRES: both peers have a status in `summary`.
Task<Result<>> WaitUntilPeersHoldAll(ReplicaSet& set, const HealSummary& summary, size_t member_index,
                                     Duration timeout);

}  // namespace mendfs
