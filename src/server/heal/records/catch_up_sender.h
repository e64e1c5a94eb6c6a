// Sends a peer its missed log. The rows travel as they are stored, so this replica does nothing for each
// record.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Returns true once every row that the log had at the call is removed. The records that the peer has refused
// then have pending marks. REQUIRES: one call for each peer at a time.
Task<bool> SendMissedLog(HealContext& context, size_t peer_index);

// REQUIRES: the peer holds every tombstone that was logged for it before `clock`; one call for each peer at a
// time.
Task<> ReleaseHeldTombstones(Replica& replica, size_t peer_index, Clock clock);

}  // namespace mendfs
