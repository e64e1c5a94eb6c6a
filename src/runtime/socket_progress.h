// Reads the kernel's counters of a TCP socket.
#pragma once

#include "base/network.h"

namespace mendfs {

// Returns no progress for an invalid descriptor. Leaves is_established false.
ConnectionProgress ReadSocketProgress(int socket);

}  // namespace mendfs
