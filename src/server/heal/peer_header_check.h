// The first step with a message that says which versions a peer holds.
#pragma once

#include "server/replica/replica.h"

namespace mendfs {

// Returns kOk if the replica may rely on the message. It has then stored the sender's log position.
inline Status CheckPeerHeader(Replica& replica, const PeerHeader& header) {
  Identity& identity = replica.identity;
  if (!identity.IsFromPeer(header)) return Status::kMalformed;
  if (!identity.ObserveHeader(header)) return Status::kWrongEpoch;
  if (replica.store.GetLogSpace() == LogSpace::kExhausted) return Status::kNoSpace;
  if (!identity.IsVoterInSameEpoch(header)) return Status::kWrongEpoch;
  identity.Save();
  return Status::kOk;
}

}  // namespace mendfs
