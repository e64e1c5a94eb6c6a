// A learner takes over the exact records of its retired predecessor, and is then that acceptor at a new
// address. A set therefore survives the loss of a peer between a replacement and the end of its copy.
#pragma once

#include <optional>
#include <string>

#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

struct Handover {
  uint32_t server_index = 0;
  std::string address;
  HandoverRequest request;
};

// Stores which member has voted last at this learner's index, once both peers name the same one. The members
// since then were learners, so it counts as a predecessor too.
Task<> RecordLastVoter(HealContext& context, PeerMonitor& monitor);
// Succeeds if a peer has reported the log position of a predecessor, and that server serves its records.
Task<std::optional<Handover>> PrepareHandover(HealContext& context, const PeerMonitor& monitor);
// Returns false if the predecessor stops answering. The records that it has installed by then may stay.
Task<bool> CopyPredecessor(HealContext& context, const PeerMonitor& monitor, Handover handover);
// For a voter: takes over the predecessor's records of the lost keys that it has inherited as a learner.
// Returns once none is left.
Task<> TakeOverInheritedKeys(HealContext& context, const PeerMonitor& monitor);

}  // namespace mendfs
