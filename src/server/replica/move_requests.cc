#include "server/replica/move_requests.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// A replica that lags may still have the gate of an earlier move.
bool IsOutdatedMove(const Replica& replica, Slot slot, MoveId move_id) {
  const SlotGate gate = replica.gates.Get(slot);
  return move_id < std::max(gate.move_id, replica.trackers.GetMoveId(slot)) ||
         (move_id == gate.move_id && gate.IsForeign());
}

bool IsWitness(const Replica& replica, Slot slot, uint64_t seal_id) {
  const SlotGate gate = replica.gates.Get(slot);
  const bool is_sealed = gate.state == GateState::kSealed && gate.seal_id == seal_id;
  const bool has_lease = replica.lease_deadlines.GetRemainingDuration(slot) > Duration::zero();
  return (is_sealed || !IsEnabled(SafetyRule::kWitnessIsSealed)) &&
         (!has_lease || !IsEnabled(SafetyRule::kWitnessHasNoLease)) &&
         replica.lost_keys.List({MakeSlotPrefix(slot), MakeSlotPrefix(slot + 1U)}).empty();
}

}  // namespace

void EndOutdatedMove(Replica& replica, Slot slot) {
  const MoveId move_id = replica.trackers.GetMoveId(slot);
  const bool is_outdated = move_id != 0 && IsOutdatedMove(replica, slot, move_id);
  if (is_outdated) replica.trackers.Stop(slot);
  const GateState state = replica.gates.GetState(slot);
  if (is_outdated || (state != GateState::kOwned && state != GateState::kSealed))
    replica.lease_deadlines.ClearDeadline(slot);
}

Outcome<TrackerId> HandleStartTracker(Replica& replica, const StartTrackerRequest& request) {
  if (IsOutdatedMove(replica, request.slot, request.move_id)) return tl::unexpected(Status::kStaleMove);
  return replica.trackers.Start(request.slot, request.move_id);
}

Task<Outcome<PollTrackerReply>> HandlePollTracker(Replica& replica, PageLeaseTable& page_leases,
                                                  const PollTrackerRequest& request) {
  if (request.seal_id && IsEnabled(SafetyRule::kWitnessHasNoLease))
    co_await page_leases.RecallLateLeases(request.slot);
  PollTrackerReply reply = replica.trackers.Poll(request);
  reply.is_witness = request.seal_id && reply.has_tracker && reply.remaining_count == 0 &&
                     IsWitness(replica, request.slot, *request.seal_id);
  if (const StoredGate* stored = replica.gates.Find(request.slot)) reply.gate_version = stored->version;
  reply.horizon = replica.gates.GetHorizon(request.slot);
  reply.clock = replica.identity.GetClock().Tick();
  if (IsEnabled(SafetyRule::kUnlinksFollowSlot))
    reply.announced_unlinks = replica.announced_unlinks.ListUnlinks(request.slot);
  co_await replica.WaitUntilDurable();
  co_return reply;
}

Outcome<int64_t> HandleSetLeaseDeadline(Replica& replica, const SetLeaseDeadlineRequest& request) {
  if (IsOutdatedMove(replica, request.slot, request.move_id)) return tl::unexpected(Status::kStaleMove);
  replica.lease_deadlines.SetDeadline(request.slot, Duration(request.delay_nanoseconds),
                                      Duration(request.hold_nanoseconds));
  return replica.lease_deadlines.GetRemainingDuration(request.slot).count();
}

Task<Outcome<bool>> HandleImportSlotState(Replica& replica, const ImportSlotStateRequest& request) {
  std::vector<Key> guard_keys(request.shards.size());
  std::ranges::transform(request.shards, guard_keys.begin(), &ShardChanges::key);
  RecordTable& records = replica.records;
  records.EvictStates(kEvictionsPerUse * guard_keys.size());
  const RowPins pins = co_await records.PinRows(guard_keys, KeyAccess::kChange);
  if (!replica.identity.IsVoting()) co_return tl::unexpected(Status::kRebuilding);
  const Status status = replica.gates.CheckSlot(request.slot, {.import_move_id = request.move_id});
  if (status != Status::kOk) co_return tl::unexpected(status);
  if (replica.gates.GetState(request.slot) != GateState::kImporting)
    co_return tl::unexpected(Status::kStaleMove);
  // A shard without a guard keeps no changes.
  const auto lacks_guard = [&](const Key& key) { return records.LoadState(key).traits.is_tombstone; };
  if (std::ranges::any_of(guard_keys, lacks_guard)) co_return tl::unexpected(Status::kBusy);
  if (replica.store.GetLogSpace() != LogSpace::kAmple) co_return tl::unexpected(Status::kNoSpace);
  for (const auto& [guard_key, changes] : request.shards) {
    if (!IsEnabled(SafetyRule::kShardChangesFollowSlot)) break;
    records.MergeShardChanges(guard_key, changes);
    // The source may not have published them.
    records.GetChangedShards().Mark(guard_key);
  }
  for (const AnnouncedUnlink& unlink : request.announced_unlinks) replica.announced_unlinks.Add(unlink);
  co_await replica.WaitUntilDurable();
  co_return true;
}

}  // namespace mendfs
