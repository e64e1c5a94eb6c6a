// A deferred key takes an index row for each peer that misses it, but only after a digest interval.
#pragma once

#include "server/replica/replica.h"

namespace mendfs {

// Whether the reserve still satisfies `need` once those rows exist.
bool HasSpaceBesideDeferredKeys(Replica& replica, SpaceNeed need);

}  // namespace mendfs
