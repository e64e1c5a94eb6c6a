// Whether a set can do without one of its servers, which then gets fewer connection attempts.
#pragma once

#include "rpc/replica_set.h"

namespace mendfs {

// The other two servers then have a quorum, so no call waits for `channel`.
inline bool AreOtherReplicasAnswering(ReplicaSet& set, const Channel& channel) {
  const Duration max_silence = set.ScaleSilence(set.GetTiming().reconnect_interval) / 2;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Channel& other = set.GetChannel(index);
    if (&other != &channel && (other.GetFailureTime() || other.GetSilence() >= max_silence)) return false;
  }
  return true;
}

}  // namespace mendfs
