// The operator's steps that move slots in a simulated cluster, and the check of where they end.
#pragma once

#include <cstddef>
#include <vector>

#include "client/session.h"
#include "protocol/slot_gate.h"
#include "support/simulated_cluster.h"

namespace mendfs {

// All functions need the admin key. Those without a result repeat their requests until they succeed.

// Adds the next of the cluster's `added_set_count` sets, without slots, and starts its servers. Returns its
// index.
Task<size_t> AddSimulatedSet(Session& session, SimulatedCluster& cluster);
// Returns before the slots move.
Task<> SetSlotTargets(Session& session, std::vector<Slot> slots, size_t set_index);
// Returns once the gates of that set are kOwned. The source may still hold the records.
Task<> MoveSlots(Session& session, std::vector<Slot> slots, size_t set_index);
// Returns the chosen gate.
Task<Result<SlotGate>> ReadSlotGate(Session& session, size_t set_index, Slot slot);

// Waits until no slot is left to move or release. Fails with EAGAIN if that takes longer than a few moves.
Task<Result<>> WaitForMoves(Session& session);
// Scans every replica. Fails with EUCLEAN unless each slot's target is its only owner, no gate is within a
// move, and no other set holds a record of the slot. Fails with EAGAIN if a replica does not answer.
Task<Result<>> CheckSlotOwnership(Session& session);

}  // namespace mendfs
