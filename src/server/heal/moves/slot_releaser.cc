#include "server/heal/moves/slot_releaser.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/health/heal_barrier.h"
#include "rpc/call.h"
#include "server/heal/moves/gate_changes.h"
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

std::vector<Slot> ListClosedSlots(const HealContext& context, std::vector<Slot> slots) {
  std::erase_if(slots, [&](Slot slot) {
    return context.replica.gates.GetState(slot) != GateState::kMoved || context.open_files.HasOpenFile(slot);
  });
  return slots;
}

void SlotReleaser::WatchGate(Slot slot) {
  const SlotGate gate = context_.heal.replica.gates.Get(slot);
  if (gate.state != GateState::kMoved || !gate.needs_release) {
    releases_.erase(slot);
    return;
  }
  std::shared_ptr<Release>& release = releases_[slot];
  if (release && release->move.move_id == gate.move_id) return;
  const bool is_cancelled_import = gate.seal_id == 0;
  release = std::make_shared<Release>(
      Release{.move = {slot, gate.move_id, context_.GetOwnSetIndex(), gate.other_set_index},
              .is_cancelled_import = is_cancelled_import,
              .has_grace_period = !is_cancelled_import});
  if (active_destinations_.insert(gate.other_set_index).second)
    tasks_.Spawn(ReleaseSlotsOfSet(gate.other_set_index));
}

std::string SlotReleaser::GetBlockedReason(Slot slot) const {
  const auto release = releases_.find(slot);
  return release != releases_.end() ? release->second->blocked_reason : std::string();
}

Task<> SlotReleaser::ReleaseSlotsOfSet(size_t destination_index) {
  co_await context_.scheduler.SwitchPriority(TaskPriority::kRepair);
  for (Duration delay = context_.timing.digest_interval;; delay = context_.timing.survey_interval) {
    co_await context_.scheduler.Sleep(delay);
    Releases releases;
    for (const auto& [slot, release] : releases_) {
      if (release->move.destination_index == destination_index) releases.push_back(release);
    }
    if (releases.empty()) break;
    if (context_.IsPaused() || destination_index >= context_.GetCluster().GetSetCount()) continue;
    co_await EndGracePeriods(destination_index, releases);
    co_await EraseSlots(destination_index, releases);
    TaskGroup updates(context_.scheduler);
    for (const std::shared_ptr<Release>& release : releases) {
      co_await updates.WaitUntilBelow(kMaxConcurrentReleases);
      if (release->is_erased && !release->has_grace_period)
        updates.Spawn(FinishRelease(context_, release->move));
    }
    co_await updates.WaitForAll();
  }
  active_destinations_.erase(destination_index);
}

// A client withdraws its report here only after the destination has acknowledged it, and a report that
// arrives later reveals the move to its sender. The report of a silent client expires as it would without a
// move.
Task<> SlotReleaser::EndGracePeriods(size_t destination_index, Releases releases) {
  std::erase_if(releases, [](const std::shared_ptr<Release>& release) { return !release->has_grace_period; });
  if (releases.empty()) co_return;
  ListClosedSlotsRequest request;
  for (const std::shared_ptr<Release>& release : releases) request.slots.push_back(release->move.slot);
  ReplicaSet& set = context_.GetSet(context_.GetOwnSetIndex());
  Call call(set, std::move(request));
  if (!co_await call.GatherQuorum({.order = set.OrderVoters()})) co_return;
  const auto end_grace_period = [&](std::shared_ptr<Release> release) -> Task<> {
    Result<> result;
    // A set can be removed only after it has passed the slot on.
    if (!context_.GetCluster().map.IsSetRemoved(destination_index))
      result = co_await EndGracePeriod(context_, release->move);
    release->has_grace_period = !result;
    release->blocked_reason = result ? std::string() : result.error().message;
  };
  TaskGroup updates(context_.scheduler);
  for (const std::shared_ptr<Release>& release : releases) {
    const size_t closed_count = std::ranges::count_if(call.replies, [&](const auto& slots) {
      return slots && std::ranges::binary_search(*slots, release->move.slot);
    });
    if (closed_count < kQuorumSize) {
      release->blocked_reason = "a client has not yet reported its open files to the new set";
      continue;
    }
    co_await updates.WaitUntilBelow(kMaxConcurrentReleases);
    updates.Spawn(end_grace_period(release));
  }
  co_await updates.WaitForAll();
}

// A kMoved gate proves that the destination had opened before the barriers began.
Task<> SlotReleaser::EraseSlots(size_t destination_index, Releases releases) {
  std::erase_if(releases, [](const std::shared_ptr<Release>& release) { return release->is_erased; });
  const auto is_cancelled_import = [](const std::shared_ptr<Release>& release) {
    return release->is_cancelled_import;
  };
  bool has_three_copies = std::ranges::all_of(releases, is_cancelled_import) ||
                          context_.GetCluster().map.IsSetRemoved(destination_index) ||
                          !IsEnabled(SafetyRule::kSlotReleaseNeedsBarriers);
  if (!has_three_copies)
    has_three_copies = (co_await PassHealBarriers(context_.GetSet(destination_index))).has_value();
  TaskGroup erasures(context_.scheduler);
  for (const std::shared_ptr<Release>& release : releases) {
    if (!has_three_copies && !release->is_cancelled_import) {
      release->blocked_reason = fmt::format("set {} does not have three copies yet", destination_index);
      continue;
    }
    co_await erasures.WaitUntilBelow(kMaxConcurrentReleases);
    erasures.Spawn(EraseSlot(release));
  }
  co_await erasures.WaitForAll();
}

Task<> SlotReleaser::EraseSlot(std::shared_ptr<Release> release) {
  const auto check_pause = [this]() -> Task<Result<>> {
    co_return MakeResult(context_.IsPaused() ? EINTR : 0);
  };
  SlotImporter importer(context_, release->move, context_.GetOwnSetIndex(), check_pause);
  const auto erase_rows = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await check_pause());
    if (release->is_cancelled_import)
      CO_RETURN_IF_ERROR(co_await CheckImportsHaveEnded(context_, release->move.slot));
    CO_ASSIGN_OR_RETURN(std::vector<Key> keys, co_await importer.ScanReplicas());
    std::vector<ImportItem> items;
    items.reserve(keys.size());
    for (Key& key : keys) items.push_back({std::move(key)});
    CO_RETURN_IF_ERROR(co_await importer.Import(std::move(items), 0, ImportPriority::kBulk));
    co_return {};
  };
  const Result<> result = co_await erase_rows();
  release->is_erased = result.has_value();
  if (!result || !release->has_grace_period)
    release->blocked_reason = result ? std::string() : result.error().message;
}

}  // namespace mendfs
