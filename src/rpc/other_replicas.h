// Whether a set can do without one of its servers, which then gets fewer connection attempts.
#pragma once

#include <algorithm>

#include "rpc/cluster_client.h"
#include "rpc/replica_set.h"

namespace mendfs {

// True if the other two servers form a prompt quorum, so that no call waits for `channel`.
inline bool CanDeferConnection(ReplicaSet& set, const Channel& channel) {
  // Heal needs each peer, and a server has only two.
  if (set.GetCluster().default_flags.is_replication) return false;
  // A call asks `channel` after the hedge delay.
  const Duration max_silence =
      std::min(set.GetHedgeDelay(), set.ScaleSilence(set.GetTiming().reconnect_interval) / 2);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Channel& other = set.GetChannel(index);
    if (&other != &channel && (other.GetFailureTime() || other.GetSilence() >= max_silence)) return false;
  }
  return true;
}

}  // namespace mendfs
