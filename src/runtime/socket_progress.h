// What the kernel knows about the progress of a TCP socket.
#pragma once

#include "base/network.h"

namespace mendfs {

// Returns no progress for an invalid descriptor. Leaves is_established false.
ConnectionProgress ReadSocketProgress(int socket);

// If the socket is retransmitting, makes its close discard the unsent bytes. They would arrive after the
// outage, take bandwidth, and obtain leases that nobody can release.
void DiscardOnCloseIfStalled(int socket);

}  // namespace mendfs
