// Measures the space that a replica has once the deletions that are already decided have finished.
#pragma once

#include "protocol/space_messages.h"
#include "server/heal/heal_context.h"
#include "server/heal/records/digest_exchange.h"

namespace mendfs {

// A file that is freed during the call may count twice, and none is missed.
Task<FreeSpaceReply> MeasureFreeSpace(HealContext& context, const DigestExchange& digests,
                                      MeasureFreeSpaceRequest request);

}  // namespace mendfs
