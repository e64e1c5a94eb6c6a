// Reads all records of one slot from one replica.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/task.h"
#include "rpc/replica_set.h"
#include "rpc/request_flags.h"

namespace mendfs {

// Visits the rows in key order, with the tombstones and without the gate. With an import move id in `flags`,
// it waits for up to Timing::round_timeout until the replica has stored the gate of that move.
Task<Result<>> ScanSlotOfReplica(ReplicaSet& set, size_t replica_index, Slot slot, RequestFlags flags,
                                 absl::FunctionRef<void(ScanRow&)> visit);

}  // namespace mendfs
