// Removes the file locks of clients that have stopped renewing them.
#pragma once

#include "heal/heal_context.h"

namespace mendfs {

// Never returns. An early eviction costs a client its locks but never safety, because its I/O is fenced.
Task<> EvictExpiredLockHolders(HealContext& context);

}  // namespace mendfs
