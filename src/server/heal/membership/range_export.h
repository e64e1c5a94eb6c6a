// Serves a learner's copy. The event loop only merges the rows of the index with those in memory.
#pragma once

#include "server/replica/replica.h"

namespace mendfs {

Task<Outcome<ReadRangeReply>> HandleReadRange(Replica& replica, const ReadRangeRequest& request);

}  // namespace mendfs
