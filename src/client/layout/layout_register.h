// Reads and changes the register of the layout, and announces it to the servers.
#pragma once

#include <functional>

#include "client/session.h"
#include "cluster/layout.h"

namespace mendfs {

// Merges the register into the session's cluster map. Returns whether that has changed.
Task<Result<bool>> RefreshLayout(Session& session);

// Merges the layout and the slot map of the set. Returns false unless a quorum has answered.
Task<bool> MergeSlotMapOfSet(ReplicaSet& set);
// The same for all sets, so each slot that is not moving has its owner.
Task<> RefreshSlotMap(ClusterClient& cluster);

// Applies `change` by compare-and-swap, increments the version unless nothing has changed, and announces the
// result. `change` may run several times. While it runs, the session's map has the layout that it receives.
Task<Result<>> ChangeLayout(Session& session, std::function<Result<>(Layout&)> change);

// Sends `map` to the server, which stores it. Returns whether the server has confirmed that.
Task<bool> SendSlotMap(ClusterClient& cluster, size_t server_index, SlotMapReply map);
// Merges the ranges of the server's slot map that differ.
Task<> MergeSlotMapOfServer(ClusterClient& cluster, size_t server_index);
// Sends the layout to all servers. Returns how many have stored it. The others learn it by gossip.
Task<size_t> AnnounceLayout(ClusterClient& cluster, std::string encoded_layout);

}  // namespace mendfs
