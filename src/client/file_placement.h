// Chooses the slot of a new inode, so that all sets fill together. See journal/routing.md.
#pragma once

#include "rpc/cluster_client.h"

namespace mendfs {

// Returns `entry_slot`, which saves a round, unless its set is full, down, or fuller than the cluster's mean
// by an eighth of the cluster's free share. It sends requests only if that set is nearly full.
Task<Slot> ChooseFileSlot(ClusterClient& cluster, Slot entry_slot);

}  // namespace mendfs
