#include "server/heal/moves/slot_mover.h"

#include <algorithm>

#include "base/codec.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/health/pending_repair.h"
#include "cluster/layout.h"
#include "register/membership_proposer.h"
#include "server/heal/moves/gate_changes.h"

namespace mendfs {
namespace {

// A slot with leases takes a second, so 8,192 such slots take about half a minute.
constexpr size_t kMaxConcurrentMoves = 256;
// Each holds the slot's records in memory, and they share the bulk window.
constexpr size_t kMaxConcurrentLargeCopies = 4;
constexpr size_t kLargeSlotRowCount = 256;
constexpr size_t kLargeSlotBytes = size_t{8} << 20U;
constexpr size_t kMaxConcurrentCancellations = 32;
constexpr int kMaxRetryShift = 7;

}  // namespace

bool SlotMover::IsMover() const {
  return context_.heal.replica.identity.GetReplicaIndex() == kMoverReplicaIndex;
}

Task<> SlotMover::Run() {
  SlotGates& gates = context_.heal.replica.gates;
  gates.AddListener([this](Slot slot) { HandleGateChange(slot); });
  for (const auto& [slot, stored] : gates.GetStored()) HandleGateChange(slot);
  if (!IsMover()) co_return;
  tasks_.Spawn(FollowLayout());
  tasks_.Spawn(CancelImports());
  while (true) {
    while (slots_to_move_.empty()) co_await work_added_.Wait();
    co_await StartMoves();
    const TimePoint retry_time = context_.scheduler.GetTime() + context_.timing.digest_interval;
    co_await move_advanced_.Wait(retry_time);
  }
}

void SlotMover::HandleGateChange(Slot slot) {
  resolver_.WatchGate(slot);
  if (IsMover()) {
    releaser_.WatchGate(slot);
    grace_period_expiry_.WatchGate(slot);
  }
  ClassifySlot(slot);
}

void SlotMover::ClassifySlot(Slot slot) {
  const GateState state = context_.heal.replica.gates.GetState(slot);
  const bool is_target = context_.GetTargetSet(slot) == context_.GetOwnSetIndex();
  const auto set_membership = [&](std::set<Slot>& slots, bool is_member) {
    if (!is_member) {
      slots.erase(slot);
    } else if (slots.insert(slot).second) {
      work_added_.NotifyAll();
    }
  };
  const bool must_move = state < GateState::kMoved && (!is_target || state != GateState::kOwned);
  set_membership(slots_to_move_, must_move);
  set_membership(importing_slots_, state == GateState::kImporting);
  if (must_move) return;
  large_slots_.erase(slot);
  failures_.erase(slot);
}

void SlotMover::ApplyLayout() {
  const ClusterMap& map = context_.GetCluster().map;
  if (std::exchange(layout_version_, map.layout_version) == map.layout_version) return;
  const Layout& layout = map.GetLayout();
  const size_t set_index = context_.GetOwnSetIndex();
  failures_.clear();
  for (const Slot slot : std::vector(slots_to_move_.begin(), slots_to_move_.end())) ClassifySlot(slot);
  for (const auto& [slot, stored] : context_.heal.replica.gates.GetStored()) ClassifySlot(slot);
  for (size_t slot = set_index; set_index < map.GetInitialSetCount() && slot < kSlotCount;
       slot += map.GetInitialSetCount()) {
    if (layout.GetTargetSet(map, slot) != set_index) ClassifySlot(slot);
  }
}

Task<> SlotMover::FollowLayout() {
  while (true) {
    ApplyLayout();
    co_await context_.GetCluster().map_changed.Wait();
  }
}

// A full set cannot finish an import, and only the cancellation returns its space.
bool SlotMover::MustCancelImport(Slot slot) {
  if (!importing_slots_.contains(slot)) return false;
  const Replica& replica = context_.heal.replica;
  // A new member lacks blobs of the import until the move starts again, which keeps its set degraded.
  if (context_.IsPaused())
    return replica.gates.Find(slot)->version.ballot.epoch < replica.identity.GetEpoch();
  return context_.GetTargetSet(slot) != context_.GetOwnSetIndex() ||
         replica.store.GetSpaceLevel() != SpaceLevel::kAvailable;
}

// The source may have a newer layout than this replica, which learns of it within the delay.
Task<> SlotMover::CancelImports() {
  const SlotGates& gates = context_.heal.replica.gates;
  while (true) {
    while (importing_slots_.empty()) co_await work_added_.Wait();
    std::vector<Slot> slots;
    std::ranges::copy_if(importing_slots_, std::back_inserter(slots),
                         [this](Slot slot) { return MustCancelImport(slot); });
    co_await context_.scheduler.Sleep(context_.timing.survey_interval);
    TaskGroup cancellations(context_.scheduler);
    for (const Slot slot : slots) {
      co_await cancellations.WaitUntilBelow(kMaxConcurrentCancellations);
      const SlotGate gate = gates.Get(slot);
      if (!MustCancelImport(slot) || gate.other_set_index >= context_.GetCluster().GetSetCount()) continue;
      cancellations.Spawn(
          CancelImport(context_, {slot, gate.move_id, gate.other_set_index, context_.GetOwnSetIndex()}));
    }
    co_await cancellations.WaitForAll();
  }
}

bool SlotMover::MayStartMove(Slot slot) {
  if (!slots_to_move_.contains(slot) || running_moves_.contains(slot)) return false;
  const Replica& replica = context_.heal.replica;
  // The repair mark is that of the set, so a slot that has been rolled back must not leave it.
  if (replica.gates.AreUnverified() || AwaitsRepair(replica.identity.GetMetadata().membership)) return false;
  const SlotGate gate = replica.gates.Get(slot);
  const auto failure = failures_.find(slot);
  return gate.state == GateState::kOwned && !gate.keeps_orphans &&
         context_.GetTargetSet(slot) != context_.GetOwnSetIndex() &&
         (failure == failures_.end() || failure->second.retry_time <= context_.scheduler.GetTime());
}

size_t SlotMover::CountActiveMoves(bool counts_only_large_slots) const {
  return std::ranges::count_if(running_moves_, [&](const auto& each) {
    const RunningMove& move = each.second;
    return !move.progress.is_waiting && (!counts_only_large_slots || move.is_copying_large_slot);
  });
}

// The random order spreads the moves of all sources over all destinations.
Task<> SlotMover::StartMoves() {
  Scheduler& scheduler = context_.scheduler;
  if (context_.IsPaused()) co_return;
  std::vector<Slot> slots(slots_to_move_.begin(), slots_to_move_.end());
  std::set<size_t> blocked_destinations;
  bool may_copy_large_slot = CountActiveMoves(true) < kMaxConcurrentLargeCopies;
  for (; !slots.empty() && !context_.IsPaused(); slots.pop_back()) {
    std::swap(slots.back(), slots[scheduler.DrawRandom() % slots.size()]);
    const Slot slot = slots.back();
    co_await scheduler.YieldIfStepOver();
    if ((!may_copy_large_slot && large_slots_.contains(slot)) || !MayStartMove(slot)) continue;
    while (running_moves_.size() >= kMaxConcurrentMoves && CountActiveMoves(false) >= kMaxConcurrentMoves)
      co_await move_advanced_.Wait(scheduler.GetTime() + context_.timing.survey_interval);
    const size_t destination_index = context_.GetTargetSet(slot);
    if (blocked_destinations.contains(destination_index)) continue;
    if (!co_await PrepareDestination(destination_index)) {
      blocked_destinations.insert(destination_index);
      continue;
    }
    const bool is_large = co_await IsLargeSlot(slot);
    if (is_large) may_copy_large_slot = CountActiveMoves(true) < kMaxConcurrentLargeCopies;
    if ((is_large && !may_copy_large_slot) || !MayStartMove(slot) || context_.IsPaused() ||
        context_.GetTargetSet(slot) != destination_index)
      continue;
    UpdateMovingTime();
    tasks_.Spawn(RunMove(slot, running_moves_[slot] = {destination_index, is_large}));
  }
}

// Creations and the ids of blobs name the source's epoch, and later ballots must be above them.
Task<Result<>> SlotMover::PrepareDestination(size_t destination_index) {
  CO_RETURN_IF_ERROR(co_await context_.readiness.CheckSets(destination_index));
  ReplicaSet& destination = context_.GetSet(destination_index);
  const Epoch epoch = context_.GetSet(context_.GetOwnSetIndex()).GetEpoch();
  if (destination.GetEpoch() >= epoch || !IsEnabled(SafetyRule::kEpochFollowsSlot)) co_return {};
  // The voters have yet to install the membership that a learner has reported.
  if (destination.GetMembership().epoch >= epoch) co_return MakeError(EAGAIN);
  CountBranch("epoch of a destination raised");
  Membership successor = destination.GetMembership();
  successor.epoch = epoch;
  CO_ASSIGN_OR_RETURN(const Membership chosen,
                      co_await ProposeMembership(destination, destination.GetMembership(), successor));
  destination.MergeMembership(chosen);
  co_return MakeResult(destination.GetEpoch() >= epoch ? 0 : EAGAIN);
}

Task<bool> SlotMover::IsLargeSlot(Slot slot) {
  if (large_slots_.contains(slot)) co_return true;
  const std::vector<Row> rows = co_await context_.heal.replica.records.GetRecordStore().Scan(
      {MakeSlotPrefix(slot), MakeSlotPrefix(slot + 1)}, kLargeSlotRowCount, kMaxScanBytes);
  uint64_t byte_count = 0;
  for (const Row& row : rows) {
    byte_count += row.value.size();
    if (GetKind(row.key) != KeyKind::kInode) continue;
    const Result<Value> value = Decode<Value>(DecodeTrusted<Record>(row.value).value);
    if (value && value->FindInode() != nullptr) byte_count += value->FindInode()->GetAllocatedBytes();
  }
  if (rows.size() < kLargeSlotRowCount && byte_count < LimitImportBytes(kLargeSlotBytes)) co_return false;
  large_slots_.insert(slot);
  co_return true;
}

Task<> SlotMover::RunMove(Slot slot, RunningMove& move) {
  move.progress.handle_first_copy = [&] {
    if (std::exchange(move.is_copying_large_slot, false)) move_advanced_.NotifyAll();
  };
  const Result<MoveIdentity> identity = co_await ClaimSlot(context_, slot, move.destination_index);
  Result<> result = identity.map([](const MoveIdentity&) {});
  if (identity) result = co_await SlotMove(context_, *identity, move.progress).Run();
  const bool needs_cancellation = identity && HasErrorCode(result, ENOSPC);
  if (needs_cancellation) std::ignore = co_await CancelImport(context_, *identity);
  const bool is_moved = result || HasErrorCode(result, EALREADY);
  if (is_moved) ++context_.counters.moved_slot_count;
  // This replica may store the last gate a moment after the two others.
  if (slots_to_move_.contains(slot) && !HasErrorCode(result, ECANCELED)) {
    Failure& failure = failures_[slot];
    failure.reason = is_moved ? std::string() : FormatError(result.error());
    // The destination frees the blobs of a cancelled import only until the next claim.
    if (needs_cancellation) failure.count = kMaxRetryShift;
    failure.retry_time = context_.scheduler.GetTime() +
                         context_.timing.digest_interval * (1 << std::min(failure.count++, kMaxRetryShift));
    if (!is_moved) CountBranch("move restarted");
  }
  UpdateMovingTime();
  running_moves_.erase(slot);
  move_advanced_.NotifyAll();
}

void SlotMover::UpdateMovingTime() {
  const TimePoint now = context_.scheduler.GetTime();
  const Duration elapsed = now - std::exchange(moving_time_, now);
  const auto is_active = [](const auto& each) { return !each.second.progress.is_waiting; };
  if (std::ranges::any_of(running_moves_, is_active)) context_.counters.moving_nanoseconds += elapsed.count();
}

std::string SlotMover::GetBlockedReason(Slot slot) {
  if (AwaitsRepair(context_.heal.replica.identity.GetMetadata().membership))
    return fmt::format("set {} awaits `mendfs repair`", context_.GetOwnSetIndex());
  const Result<> readiness = context_.readiness.GetLastResult(context_.GetTargetSet(slot));
  if (!readiness) return readiness.error().message;
  if (const auto move = running_moves_.find(slot); move != running_moves_.end())
    return move->second.progress.blocked_reason;
  if (context_.heal.replica.gates.Get(slot).keeps_orphans)
    return "the slot's previous set has not released it";
  const auto failure = failures_.find(slot);
  return failure != failures_.end() ? failure->second.reason : std::string();
}

MoveStatus SlotMover::GetStatus() {
  ApplyLayout();
  UpdateMovingTime();
  const Replica& replica = context_.heal.replica;
  const ClusterMap& map = context_.GetCluster().map;
  const size_t set_index = context_.GetOwnSetIndex();
  MoveStatus status = context_.counters;
  status.layout_version = layout_version_;
  status.slots_to_move = static_cast<uint32_t>(slots_to_move_.size());
  status.blob_bytes = replica.store.GetStatistics().blob_bytes;
  status.is_mover = IsMover();
  status.moving_count = static_cast<uint32_t>(CountActiveMoves(false));
  if (const size_t set_count = map.GetInitialSetCount(); set_index < set_count)
    status.owned_slot_count = static_cast<uint32_t>((kSlotCount - set_index + set_count - 1) / set_count);
  std::map<std::string, BlockedSlots> blocked_slots;
  const auto add_blocked_slot = [&](Slot slot, const std::string& reason) {
    if (!reason.empty()) ++blocked_slots.try_emplace(reason, reason, 0, slot).first->second.slot_count;
  };
  for (const auto& [slot, stored] : replica.gates.GetStored()) {
    const SlotGate& gate = stored.gate;
    status.owned_slot_count += gate.IsForeign() ? 0 : 1;
    status.owned_slot_count -= map.GetInitialSetIndex(slot) == set_index ? 1 : 0;
    if (gate.state == GateState::kImporting) ++status.importing_count;
    if (gate.keeps_orphans && !gate.IsForeign() && map.IsSetRemoved(gate.other_set_index)) {
      ++status.slots_to_release;
      add_blocked_slot(slot, fmt::format("the reports of open files at removed set {} have not expired yet",
                                         gate.other_set_index));
    }
    if (gate.state != GateState::kMoved || !gate.needs_release) continue;
    ++status.slots_to_release;
    add_blocked_slot(slot, releaser_.GetBlockedReason(slot));
  }
  if (!IsMover() || context_.IsPaused()) return status;
  for (const Slot slot : slots_to_move_) add_blocked_slot(slot, GetBlockedReason(slot));
  for (auto& [reason, slots] : blocked_slots) status.blocked_slots.push_back(std::move(slots));
  std::ranges::sort(status.blocked_slots, std::greater(), &BlockedSlots::slot_count);
  status.blocked_slots.resize(std::min(status.blocked_slots.size(), kMaxBlockedReasonCount));
  return status;
}

}  // namespace mendfs
