// Whether the keys of a request belong to the server's replica set.
#pragma once

#include "cluster/cluster_map.h"
#include "protocol/messages.h"

namespace mendfs {

// REQUIRES: IsWellFormed(request).
bool AreKeysInSet(const Request& request, const ClusterMap& map, size_t set_index);

}  // namespace mendfs
