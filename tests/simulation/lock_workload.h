// Clients that append to one file under its lock while they are frozen and killed, and servers fail.
#pragma once

#include <cstdint>

#include "simulation/run.h"

namespace mendfs {

enum class LockFencing : uint8_t { kEnabled, kDisabled };

// Checks that critical sections never interleave, that acknowledged appends survive, that no lock is lost
// without a fault, and that no holder is left in the end. Without fencing, some seed must fail.
RunReport RunLockSeed(uint64_t seed, const RunOptions& options = {},
                      LockFencing fencing = LockFencing::kEnabled);

}  // namespace mendfs
