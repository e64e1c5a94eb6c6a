// Tests the network path from this process to one server.
#pragma once

#include <cerrno>
#include <cstddef>

#include "rpc/replica_set.h"

namespace mendfs {

// Succeeds if the server answers a small and a large message, whether or not it votes. Otherwise the error
// names the cause. Waits up to Timing::round_timeout for each. The large message travels in packets of the
// full size, and its result chooses the packet size of the channel's bulk connection.
Task<Result<>> ProbeServer(ReplicaSet& set, size_t replica_index);
// Only the first step of ProbeServer.
Task<Result<>> ProbeWithSmallMessage(ReplicaSet& set, size_t replica_index);

// Why a call on the channel has ended with Status::kUnreachable.
Error GetUnreachableCause(const Channel& channel);

}  // namespace mendfs
