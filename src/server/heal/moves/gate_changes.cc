#include "server/heal/moves/gate_changes.h"

#include "base/test_hooks.h"
#include "client/health/pending_repair.h"

namespace mendfs {
namespace {

// Returns whether it has changed the gate.
using GateMutator = absl::FunctionRef<bool(SlotGate&)>;

struct GateUpdate {
  SlotGate gate;  // Chosen.
  bool is_changed = false;
};

Task<Result<GateUpdate>> UpdateGate(MoveContext& context, size_t set_index, Slot slot, GateMutator mutator) {
  const size_t initial_set_count = context.GetCluster().map.GetInitialSetCount();
  GateUpdate update;
  const auto mutate_value = [&](Proposal& proposal) -> Result<> {
    const SlotGate* stored = proposal.GetValue().FindGate();
    update.gate = stored != nullptr ? *stored : SlotGate::MakeInitial(slot, set_index, initial_set_count);
    update.is_changed = mutator(update.gate);
    if (update.is_changed) proposal.Modify().content = update.gate;
    return {};
  };
  CO_RETURN_IF_ERROR(co_await context.GetRegisters(set_index).Update(MakeSlotGateKey(slot), mutate_value));
  co_return update;
}

auto MakeStaleGateError(size_t set_index) {
  return MakeError(ESTALE, "another move or an abort has changed the gate on set {}", set_index);
}

// Fails unless `mutator` has changed the gate.
Task<Result<SlotGate>> ChangeGate(MoveContext& context, size_t set_index, Slot slot, GateMutator mutator) {
  CO_ASSIGN_OR_RETURN(GateUpdate update, co_await UpdateGate(context, set_index, slot, mutator));
  if (!update.is_changed) co_return MakeStaleGateError(set_index);
  co_return std::move(update.gate);
}

bool HasState(const SlotGate& gate, GateState state, MoveId move_id) {
  return gate.state == state && gate.move_id == move_id;
}

bool HasGracePeriod(const SlotGate& gate, const MoveIdentity& move) {
  return gate.state == GateState::kOwned && gate.keeps_orphans && gate.arrival_move_id == move.move_id;
}

void MarkCancelled(SlotGate& gate) {
  gate.state = GateState::kMoved;
  gate.seal_id = 0;
  gate.needs_release = true;
}

// Returns false if the destination has been recovered from a state that may lack imports, and will therefore
// never open. REQUIRES: `committed` is chosen at the own set.
Task<Result<bool>> OpenDestination(MoveContext& context, Slot slot, SlotGate committed) {
  const ReplicaSet& destination = context.GetSet(committed.other_set_index);
  const auto open = [&](SlotGate& gate) {
    // A reply reveals the epoch of a recovery one round trip before its membership is known.
    if (!gate.IsForeign() || gate.move_id > committed.move_id ||
        destination.GetEpoch() > destination.GetMembership().epoch)
      return false;
    if (!HasState(gate, GateState::kImporting, committed.move_id) ||
        AwaitsRepair(destination.GetMembership())) {
      MarkCancelled(gate);
      gate.move_id = committed.move_id + 1;
      gate.other_set_index = static_cast<uint32_t>(context.GetOwnSetIndex());
      return true;
    }
    gate.state = GateState::kOwned;
    gate.arrival_move_id = committed.move_id;
    gate.horizon = committed.horizon;
    gate.handover_clock = committed.handover_clock;
    gate.keeps_orphans = IsEnabled(SafetyRule::kOrphansHaveGracePeriod);
    return true;
  };
  CO_ASSIGN_OR_RETURN(const GateUpdate update,
                      co_await UpdateGate(context, committed.other_set_index, slot, open));
  if (update.gate.IsForeign() && update.gate.move_id <= committed.move_id)
    co_return MakeError(EAGAIN, "the members of set {} are changing", committed.other_set_index);
  co_return update.gate.arrival_move_id >= committed.move_id;
}

// The destination comes first, so that a kMoved gate proves it open, and no redirect leads to a closed set.
Task<Result<>> FinishCommit(MoveContext& context, Slot slot, SlotGate committed) {
  CO_ASSIGN_OR_RETURN(const bool is_open, co_await OpenDestination(context, slot, committed));
  if (is_open) CountBranch("move: opened");
  CO_RETURN_IF_ERROR(co_await UpdateGate(context, context.GetOwnSetIndex(), slot, [&](SlotGate& gate) {
    if (!HasState(gate, GateState::kCommitted, committed.move_id)) return false;
    gate.state = is_open ? GateState::kMoved : GateState::kOwned;
    gate.needs_release = is_open;
    if (!is_open) gate.arrival_move_id = ++gate.move_id;
    return true;
  }));
  if (is_open) co_return {};
  CountBranch("committed move undone after a recovery");
  co_return MakeError(ESTALE, "set {} has lost the import of slot {}", committed.other_set_index, slot);
}

}  // namespace

Task<Result<SlotGate>> ReadChosenGate(SetRegisters& registers, const ClusterMap& map, size_t set_index,
                                      Slot slot) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await registers.Read(MakeSlotGateKey(slot)));
  const SlotGate* stored = snapshot->value.FindGate();
  co_return stored != nullptr ? *stored : SlotGate::MakeInitial(slot, set_index, map.GetInitialSetCount());
}

Task<Result<MoveIdentity>> ClaimSlot(MoveContext& context, Slot slot, size_t destination_index) {
  MoveIdentity move{slot, 0, context.GetOwnSetIndex(), destination_index};
  const auto claim_source = [&](SlotGate& gate) {
    if (gate.state != GateState::kOwned || gate.keeps_orphans) return false;
    move.move_id = ++gate.move_id;
    gate.other_set_index = static_cast<uint32_t>(destination_index);
    return true;
  };
  const auto claim_destination = [&](SlotGate& gate) {
    if (!gate.IsForeign() || (gate.move_id >= move.move_id && IsEnabled(SafetyRule::kMoveIdIncreases)))
      return false;
    gate.state = GateState::kImporting;
    gate.move_id = move.move_id;
    gate.seal_id = 0;
    gate.other_set_index = static_cast<uint32_t>(move.source_index);
    // The import overwrites whatever an earlier ownership has left.
    gate.needs_release = false;
    return true;
  };
  CO_RETURN_IF_ERROR(co_await ChangeGate(context, move.source_index, slot, claim_source));
  CountBranch("move id taken");
  CO_RETURN_IF_ERROR(co_await ChangeGate(context, destination_index, slot, claim_destination));
  CountBranch("move: claimed");
  co_return move;
}

Task<Result<>> SealSlot(MoveContext& context, MoveIdentity move, uint64_t seal_id, Duration timeout) {
  CO_RETURN_IF_ERROR(co_await ChangeGate(context, move.source_index, move.slot, [&](SlotGate& gate) {
    if (gate.state != GateState::kOwned ||
        (gate.move_id != move.move_id && IsEnabled(SafetyRule::kSealChecksMoveId)))
      return false;
    gate.state = GateState::kSealed;
    gate.move_id = move.move_id;
    gate.other_set_index = static_cast<uint32_t>(move.destination_index);
    gate.seal_id = seal_id;
    gate.seal_timeout_nanoseconds = timeout.count();
    return true;
  }));
  CountBranch("move: sealed");
  co_return {};
}

Task<Result<>> CommitSeal(MoveContext& context, MoveIdentity move, uint64_t seal_id, Clock horizon,
                          Clock handover_clock) {
  const auto set_commit = [&](SlotGate& gate) {
    gate.state = GateState::kCommitted;
    gate.other_set_index = static_cast<uint32_t>(move.destination_index);
    gate.horizon = IsEnabled(SafetyRule::kGateCarriesHorizon) ? horizon : 0;
    gate.handover_clock = handover_clock;
  };
  const auto commit = [&](SlotGate& gate) {
    const bool has_seal = gate.state == GateState::kSealed && gate.seal_id == seal_id;
    if (gate.move_id != move.move_id || gate.IsForeign() ||
        (!has_seal && IsEnabled(SafetyRule::kCommitComparesSeal)))
      return false;
    set_commit(gate);
    return true;
  };
  if (!IsEnabled(SafetyRule::kOpenFollowsChosenCommit)) {
    SlotGate unchosen{.move_id = move.move_id};
    set_commit(unchosen);
    CO_RETURN_IF_ERROR(co_await OpenDestination(context, move.slot, unchosen));
  }
  CO_ASSIGN_OR_RETURN(SlotGate committed, co_await ChangeGate(context, move.source_index, move.slot, commit));
  CountBranch("move: committed");
  co_return co_await FinishCommit(context, move.slot, std::move(committed));
}

Task<Result<>> ResolveSeal(MoveContext& context, Slot slot, uint64_t seal_id) {
  const size_t set_index = context.GetOwnSetIndex();
  const auto abort_seal = [&](SlotGate& gate) {
    if (gate.state != GateState::kSealed || gate.seal_id != seal_id) return false;
    CountBranch("abort of a seal proposed");
    // A replica serves as soon as it has stored kOwned, so the commit must be impossible by then.
    gate.state = IsEnabled(SafetyRule::kReopenFollowsChosenAbort) ? GateState::kAborted : GateState::kOwned;
    return true;
  };
  const auto reopen = [](SlotGate& gate) {
    if (gate.state != GateState::kAborted) return false;
    gate.state = GateState::kOwned;
    return true;
  };
  CO_ASSIGN_OR_RETURN(GateUpdate update, co_await UpdateGate(context, set_index, slot, abort_seal));
  if (update.is_changed) CountBranch("move: aborted");
  if (update.gate.state == GateState::kCommitted)
    co_return co_await FinishCommit(context, slot, std::move(update.gate));
  if (update.gate.state == GateState::kAborted)
    CO_RETURN_IF_ERROR(co_await UpdateGate(context, set_index, slot, reopen));
  co_return {};
}

// A source gets a higher move id after a commit only once the destination has opened. A removed set has
// released all of its slots.
Task<Result<>> CancelImport(MoveContext& context, MoveIdentity move) {
  const auto skip_move_id = [&](SlotGate& gate) {
    if (gate.state != GateState::kOwned || gate.move_id > move.move_id) return false;
    gate.move_id = move.move_id + 1;
    return true;
  };
  size_t owner_index = move.source_index;
  const auto cancel = [&](SlotGate& gate) {
    if (!HasState(gate, GateState::kImporting, move.move_id)) return false;
    MarkCancelled(gate);
    gate.other_set_index = static_cast<uint32_t>(owner_index);
    return true;
  };
  if (!context.GetCluster().map.IsSetRemoved(move.source_index)) {
    CO_ASSIGN_OR_RETURN(const GateUpdate source,
                        co_await UpdateGate(context, move.source_index, move.slot, skip_move_id));
    // A source that has lost the claim in a recovery may have used its id for a move to another set.
    const bool is_id_reused = HasState(source.gate, GateState::kMoved, move.move_id) &&
                              source.gate.other_set_index != move.destination_index;
    if (is_id_reused) owner_index = source.gate.other_set_index;
    if (source.gate.move_id <= move.move_id && !is_id_reused) co_return MakeStaleGateError(move.source_index);
  }
  CO_RETURN_IF_ERROR(co_await ChangeGate(context, move.destination_index, move.slot, cancel));
  CountBranch("move: cancelled");
  co_return {};
}

// A file that the source has once not listed needs none of its reports again.
Task<Result<>> LimitKeptFiles(MoveContext& context, MoveIdentity move, std::vector<FileId> file_ids) {
  if (!IsEnabled(SafetyRule::kKeptFilesFollowSlot)) file_ids.clear();
  CO_RETURN_IF_ERROR(co_await UpdateGate(context, move.destination_index, move.slot, [&](SlotGate& gate) {
    if (!HasGracePeriod(gate, move)) return false;
    if (gate.HasKeptFileIds()) {
      return std::erase_if(gate.kept_file_ids,
                           [&](FileId id) { return !std::ranges::binary_search(file_ids, id); }) > 0;
    }
    gate.kept_file_ids = file_ids;
    gate.kept_files_move_id = move.move_id;
    return true;
  }));
  CountBranch("move: kept files limited");
  co_return {};
}

Task<Result<>> EndGracePeriod(MoveContext& context, MoveIdentity move) {
  CO_RETURN_IF_ERROR(co_await UpdateGate(context, move.destination_index, move.slot, [&](SlotGate& gate) {
    if (!HasGracePeriod(gate, move)) return false;
    gate.keeps_orphans = false;
    gate.kept_file_ids.clear();
    gate.kept_files_move_id = 0;
    return true;
  }));
  co_return {};
}

Task<Result<>> BeginErasure(MoveContext& context, MoveIdentity move) {
  if (!IsEnabled(SafetyRule::kErasureIsRecorded)) co_return {};
  CO_RETURN_IF_ERROR(co_await ChangeGate(context, context.GetOwnSetIndex(), move.slot, [&](SlotGate& gate) {
    if (!HasState(gate, GateState::kMoved, move.move_id)) return false;
    gate.erased_move_id = move.move_id;
    return true;
  }));
  co_return {};
}

Task<Result<>> FinishRelease(MoveContext& context, MoveIdentity move) {
  CO_RETURN_IF_ERROR(co_await UpdateGate(context, context.GetOwnSetIndex(), move.slot, [&](SlotGate& gate) {
    return HasState(gate, GateState::kMoved, move.move_id) && std::exchange(gate.needs_release, false);
  }));
  CountBranch("move: released");
  co_return {};
}

}  // namespace mendfs
