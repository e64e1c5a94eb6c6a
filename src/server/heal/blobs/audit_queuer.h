// Gives the files of a rebuild their audit rows. See server/replica/unqueued_files.h.
#pragma once

#include "server/replica/replica.h"

namespace mendfs {

// Returns once no file is unqueued. Calls may overlap.
Task<> QueueRebuiltFiles(Replica& replica);

}  // namespace mendfs
