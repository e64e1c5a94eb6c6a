// A run that combines slot moves with `server adopt` from older copies, `server recover`, a spare with the
// slot map of an abandoned history, and `repair`. It fails if a server erases the last copy of a named or
// open file.
#pragma once

#include "simulation/run.h"

namespace mendfs {

RunReport RunRecoverySeed(uint64_t seed, const RunOptions& options = {});

}  // namespace mendfs
