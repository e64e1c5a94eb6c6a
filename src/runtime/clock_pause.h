// Whether a client can rely on its clock for leases.
#pragma once

#include "cluster/cluster_map.h"

namespace mendfs {

// True in a virtual machine whose servers are not all on its own loopback addresses. A pause stops the
// guest's clock while leases expire on the servers, and the guest cannot detect that. See
// journal/paused-virtual-machines.md.
bool CanClockPauseAlone(const ClusterMap& cluster_map);

}  // namespace mendfs
