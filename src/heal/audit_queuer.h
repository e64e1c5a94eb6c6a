// Gives the files of a rebuild their audit rows. See replica/unqueued_files.h.
#pragma once

#include "replica/replica.h"

namespace mendfs {

// Returns once no file is unqueued. Calls may overlap.
Task<> QueueRebuiltFiles(Replica& replica);

}  // namespace mendfs
