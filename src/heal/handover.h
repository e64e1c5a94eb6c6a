// A learner takes over the exact records of its retired predecessor, and is then that acceptor at a new
// address. A set therefore survives the loss of a peer between a replacement and the end of its copy.
#pragma once

#include <optional>

#include "heal/heal_context.h"
#include "heal/peer_monitor.h"

namespace mendfs {

// Returns the first request if a peer has reported the predecessor's log position, and the predecessor serves
// it.
Task<std::optional<HandoverRequest>> PrepareHandover(HealContext& context, const PeerMonitor& monitor);
// Returns false if the predecessor stops answering. The records that it has installed by then may stay.
Task<bool> CopyPredecessor(HealContext& context, const PeerMonitor& monitor, HandoverRequest request);

}  // namespace mendfs
