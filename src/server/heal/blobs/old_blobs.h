// A server that rejoins its set keeps its blobs, and copies only the records. This finds the blobs that the
// set has overwritten or deleted meanwhile.
#pragma once

#include "server/heal/heal_context.h"

namespace mendfs {

// Does nothing unless the metadata has `has_old_blobs`. REQUIRES: the replica has copied the records.
Task<> SweepOldBlobs(HealContext& context);

}  // namespace mendfs
