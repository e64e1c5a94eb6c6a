// The transitions of a slot's gates. Each is a compare-and-swap, which fails with ESTALE if the gate has left
// the expected state.
#pragma once

#include "server/heal/moves/move_context.h"

namespace mendfs {

// Returns the chosen gate.
Task<Result<SlotGate>> ReadChosenGate(SetRegisters& registers, const ClusterMap& map, size_t set_index,
                                      Slot slot);

// Takes the next move id at the own set, and makes the destination's gate admit the imports of that id.
Task<Result<MoveIdentity>> ClaimSlot(MoveContext& context, Slot slot, size_t destination_index);
Task<Result<>> SealSlot(MoveContext& context, MoveIdentity move, uint64_t seal_id, Duration timeout);
// Chooses the commit, with the clocks of the witnesses, and then opens the destination.
Task<Result<>> CommitSeal(MoveContext& context, MoveIdentity move, uint64_t seal_id, Clock horizon,
                          Clock handover_clock);
// Aborts the seal of the own set, or opens the destination if it has been committed. Succeeds without a
// change if the gate has another seal or none.
Task<Result<>> ResolveSeal(MoveContext& context, Slot slot, uint64_t seal_id);

// Makes sure that the import can never commit, and marks its rows for the release.
Task<Result<>> CancelImport(MoveContext& context, MoveIdentity move);
// Lets the destination delete the slot's orphans apart from `file_ids`, which are ascending.
Task<Result<>> LimitKeptFiles(MoveContext& context, MoveIdentity move, std::vector<FileId> file_ids);
// Lets the destination delete the slot's orphans, and move the slot again.
Task<Result<>> EndGracePeriod(MoveContext& context, MoveIdentity move);
// Must precede the first tombstone of a release. The slot can then no longer return to these records.
Task<Result<>> BeginErasure(MoveContext& context, MoveIdentity move);
// REQUIRES: the own set holds only tombstones of the slot.
Task<Result<>> FinishRelease(MoveContext& context, MoveIdentity move);

}  // namespace mendfs
