// The wall time until which a replica is known to hold every change of its set. `server recover` prints it,
// and nothing else depends on it.
#pragma once

#include <optional>

#include "server/replica/replica.h"

namespace mendfs {

std::optional<WallTime> LoadCompleteTime(Store& store);
// A change that this replica lacks is in the backlog of each peer. `status` was requested at `request_time`.
void UpdateCompleteTime(Replica& replica, const ServerStatus& status, WallTime request_time);

}  // namespace mendfs
