#include "server/heal/moves/slot_releaser.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/health/heal_barrier.h"
#include "rpc/call.h"
#include "server/heal/moves/gate_changes.h"
#include "server/heal/moves/grace_periods.h"
#include "server/heal/moves/slot_importer.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentReleases = 32;

// A replica admits the late imports of a cancelled move until it has stored the cancellation.
Task<Result<>> CheckImportsHaveEnded(MoveContext& context, Slot slot) {
  const Key key = MakeSlotGateKey(slot);
  Call call(context.GetSet(context.GetOwnSetIndex()), ReadRequest{key});
  co_await call.Gather({.initial_count = kReplicaCount},
                       [&] { return call.CountStatus(Status::kOk) == kReplicaCount; });
  for (const std::optional<ReadReply>& reply : call.replies) {
    const Result<Value> value = reply ? DecodeReplyValue(key, *reply, 0) : Value();
    if (!value || value->FindGate() == nullptr || value->FindGate()->state != GateState::kMoved) {
      co_return MakeError(EAGAIN, "a replica of set {} has not cancelled the import",
                          context.GetOwnSetIndex());
    }
  }
  co_return {};
}

}  // namespace

void SlotReleaser::WatchGate(Slot slot) {
  const SlotGate gate = context_.heal.replica.gates.Get(slot);
  const bool needs_release = gate.state == GateState::kMoved && gate.needs_release;
  if (const auto known = releases_.find(slot); known != releases_.end()) {
    if (needs_release && known->second->move.move_id == gate.move_id) return;
    known->second->is_obsolete = true;
    releases_.erase(known);
  }
  if (!needs_release) return;
  const bool is_cancelled_import = gate.seal_id == 0;
  releases_[slot] = std::make_shared<Release>(
      Release{.move = {slot, gate.move_id, context_.GetOwnSetIndex(), gate.other_set_index},
              .is_cancelled_import = is_cancelled_import,
              .has_grace_period = !is_cancelled_import});
  if (TaskScope& task = grace_period_tasks_[gate.other_set_index]; task.IsEmpty())
    task.Spawn(RepeatStep(gate.other_set_index, &SlotReleaser::UpdateGracePeriods));
  if (TaskScope& task = erasure_tasks_[gate.other_set_index]; task.IsEmpty())
    task.Spawn(RepeatStep(gate.other_set_index, &SlotReleaser::EraseSlots));
}

std::string SlotReleaser::GetBlockedReason(Slot slot) const {
  const auto found = releases_.find(slot);
  if (found == releases_.end()) return {};
  const Release& release = *found->second;
  return release.erasure_error.empty() ? release.grace_period_error : release.erasure_error;
}

Task<> SlotReleaser::RepeatStep(size_t destination_index, ReleaseStep step) {
  co_await context_.scheduler.SwitchPriority(TaskPriority::kRepair);
  for (Duration delay = context_.timing.digest_interval;; delay = context_.timing.survey_interval) {
    co_await context_.scheduler.Sleep(delay);
    Releases releases;
    for (const auto& [slot, release] : releases_) {
      if (release->move.destination_index == destination_index) releases.push_back(release);
    }
    if (releases.empty()) break;
    if (destination_index < context_.GetCluster().GetSetCount())
      co_await (this->*step)(destination_index, std::move(releases));
  }
}

Task<> SlotReleaser::FinishIfComplete(std::shared_ptr<Release> release) {
  if (release->is_erased && !release->has_grace_period && !release->is_obsolete)
    std::ignore = co_await FinishRelease(context_, release->move);
}

// A client withdraws its report here only after the destination has acknowledged it, and a report that
// arrives later reveals the move to its sender. The report of a silent client expires as it would without a
// move.
Task<> SlotReleaser::UpdateGracePeriods(size_t /*destination_index*/, Releases releases) {
  TaskGroup updates(context_.scheduler);
  std::vector<Slot> slots;
  for (const std::shared_ptr<Release>& release : releases) {
    co_await updates.WaitUntilBelow(kMaxConcurrentReleases);
    if (release->has_grace_period) slots.push_back(release->move.slot);
    updates.Spawn(FinishIfComplete(release));
  }
  co_await updates.WaitForAll();
  if (slots.empty()) co_return;
  ReplicaSet& set = context_.GetSet(context_.GetOwnSetIndex());
  const Result<std::set<Slot>> closed_slots = co_await FetchClosedSlots(set, slots);
  if (!closed_slots) co_return;
  std::erase_if(slots, [&](Slot slot) { return closed_slots->contains(slot); });
  const std::map<Slot, std::vector<FileId>> files = co_await FetchReportedFiles(set, std::move(slots));
  for (const std::shared_ptr<Release>& release : releases) {
    if (!release->has_grace_period) continue;
    co_await updates.WaitUntilBelow(kMaxConcurrentReleases);
    if (closed_slots->contains(release->move.slot)) {
      updates.Spawn(UpdateGracePeriod(release, std::nullopt));
      continue;
    }
    if (MayHaveLostReports(context_.heal)) {
      release->grace_period_error = fmt::format("set {} awaits `mendfs repair`", context_.GetOwnSetIndex());
      updates.Spawn(EndGracePeriodIfOver(release));
      continue;
    }
    release->grace_period_error = "a client has not yet reported its open files to the new set";
    if (const auto found = files.find(release->move.slot);
        found != files.end() && found->second != release->kept_file_ids)
      updates.Spawn(UpdateGracePeriod(release, found->second));
  }
  co_await updates.WaitForAll();
}

Task<> SlotReleaser::UpdateGracePeriod(std::shared_ptr<Release> release,
                                       std::optional<std::vector<FileId>> file_ids) {
  if (release->is_obsolete) co_return;
  Result<> result;
  // A set can be removed only after it has passed the slot on.
  if (!context_.GetCluster().map.IsSetRemoved(release->move.destination_index)) {
    result = co_await (file_ids ? LimitKeptFiles(context_, release->move, *file_ids)
                                : EndGracePeriod(context_, release->move));
  }
  if (!result) {
    release->grace_period_error = result.error().message;
  } else if (file_ids) {
    release->kept_file_ids = std::move(file_ids);
  } else {
    release->has_grace_period = false;
    release->grace_period_error.clear();
    co_await FinishIfComplete(release);
  }
}

// The state that this set has lost may have ended it.
Task<> SlotReleaser::EndGracePeriodIfOver(std::shared_ptr<Release> release) {
  const size_t set_index = release->move.destination_index;
  const ClusterMap& map = context_.GetCluster().map;
  if (!map.IsSetRemoved(set_index)) {
    const Result<SlotGate> gate =
        co_await ReadChosenGate(context_.GetRegisters(set_index), map, set_index, release->move.slot);
    if (!gate || (gate->keeps_orphans && gate->arrival_move_id == release->move.move_id)) co_return;
  }
  co_await UpdateGracePeriod(std::move(release), std::nullopt);
}

// The destination may have passed a slot on, or have lost it in a recovery.
Task<> SlotReleaser::EraseSlots(size_t /*destination_index*/, Releases releases) {
  std::map<size_t, Releases> releases_by_owner;
  for (std::shared_ptr<Release>& release : releases) {
    if (release->is_erased || IsPaused(*release)) continue;
    const size_t owner_index = context_.GetCluster().GetSlotMap().GetSetIndex(release->move.slot);
    releases_by_owner[owner_index].push_back(std::move(release));
  }
  for (auto& [owner_index, owned_releases] : releases_by_owner) {
    if (owner_index < context_.GetCluster().GetSetCount())
      co_await EraseSlotsOfOwner(owner_index, std::move(owned_releases));
  }
}

// The slot map had the owner before the barriers began. If that location is true, they cover the slot.
Task<> SlotReleaser::EraseSlotsOfOwner(size_t owner_index, Releases releases) {
  TaskGroup erasures(context_.scheduler);
  // A cancelled import may have filled the disk, and is no copy of the slot.
  for (const std::shared_ptr<Release>& release : releases) {
    co_await erasures.WaitUntilBelow(kMaxConcurrentReleases);
    if (release->is_cancelled_import) erasures.Spawn(EraseSlot(release, owner_index));
  }
  std::erase_if(releases,
                [](const std::shared_ptr<Release>& release) { return release->is_cancelled_import; });
  bool has_three_copies = releases.empty() || !IsEnabled(SafetyRule::kSlotReleaseNeedsBarriers);
  if (!has_three_copies)
    has_three_copies = (co_await PassHealBarriers(context_.GetSet(owner_index))).has_value();
  for (const std::shared_ptr<Release>& release : releases) {
    if (!has_three_copies) {
      release->erasure_error = fmt::format("set {} does not have three copies yet", owner_index);
      continue;
    }
    co_await erasures.WaitUntilBelow(kMaxConcurrentReleases);
    erasures.Spawn(EraseSlot(release, owner_index));
  }
  co_await erasures.WaitForAll();
}

// Neither the slot map nor the own gate is a proof: after a restoration, both may be of a history that the
// owner has lost.
Task<Result<>> SlotReleaser::CheckOwner(const Release& release, size_t owner_index) {
  if (!IsEnabled(SafetyRule::kReleaseReadsOwnerGate)) co_return {};
  ClusterClient& cluster = context_.GetCluster();
  const Slot slot = release.move.slot;
  const MoveId own_arrival_id = context_.heal.replica.gates.Get(slot).arrival_move_id;
  CO_ASSIGN_OR_RETURN(const SlotGate gate, co_await ReadChosenGate(context_.GetRegisters(owner_index),
                                                                   cluster.map, owner_index, slot));
  if (const std::optional<SlotLocation> location = gate.FindLocation(slot, owner_index))
    cluster.MergeSlotLocation(*location);
  if (!gate.IsForeign() && (release.is_cancelled_import || gate.arrival_move_id > own_arrival_id))
    co_return {};
  CountBranch("release waits for the gate of the owner");
  co_return MakeError(EAGAIN, "set {} has not confirmed that it has the slot", owner_index);
}

Task<> SlotReleaser::EraseSlot(std::shared_ptr<Release> release, size_t owner_index) {
  const auto check_allowed = [&]() -> Task<Result<>> {
    co_return MakeResult(IsPaused(*release) || release->is_obsolete ? EINTR : 0);
  };
  SlotImporter importer(context_, release->move, context_.GetOwnSetIndex(), std::ref(check_allowed));
  const auto erase_rows = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await check_allowed());
    if (release->is_cancelled_import)
      CO_RETURN_IF_ERROR(co_await CheckImportsHaveEnded(context_, release->move.slot));
    CO_ASSIGN_OR_RETURN(std::vector<Key> keys, co_await importer.ScanReplicas());
    CO_RETURN_IF_ERROR(co_await CheckOwner(*release, owner_index));
    CO_RETURN_IF_ERROR(co_await BeginErasure(context_, release->move));
    std::vector<ImportItem> items;
    items.reserve(keys.size());
    for (Key& key : keys) items.push_back({std::move(key)});
    CO_RETURN_IF_ERROR(co_await importer.Import(std::move(items), 0, ImportPriority::kBulk));
    co_return {};
  };
  const Result<> result = co_await erase_rows();
  release->is_erased = result.has_value();
  release->erasure_error = result ? std::string() : result.error().message;
  co_await FinishIfComplete(release);
}

}  // namespace mendfs
