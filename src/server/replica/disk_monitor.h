// Withdraws the replica's vote while its disk completes no write. See journal/voting.md.
#pragma once

#include "server/replica/replica.h"

namespace mendfs {

// Never returns. It writes to an idle disk, whose failure would otherwise stay unknown.
Task<> MonitorDisk(Replica& replica);

// Returns once a write has become durable during the call, or the replica is stalled. On a disk whose
// reserve is exhausted it writes nothing.
// REQUIRES: MonitorDisk is running.
Task<> ProbeDisk(Replica& replica);

}  // namespace mendfs
