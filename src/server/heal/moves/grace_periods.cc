#include "server/heal/moves/grace_periods.h"

#include <algorithm>
#include <iterator>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/health/pending_repair.h"
#include "rpc/call.h"
#include "server/heal/moves/gate_changes.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentExpiries = 32;

std::optional<std::vector<FileId>> ListFilesOfMovedSlot(const HealContext& context, Slot slot,
                                                        size_t max_count) {
  if (context.replica.gates.GetState(slot) != GateState::kMoved || MayHaveLostReports(context))
    return std::nullopt;
  return context.open_files.ListOpenFiles(slot, max_count);
}

}  // namespace

bool MayHaveLostReports(const HealContext& context) {
  const ReplicaMetadata& metadata = context.replica.identity.GetMetadata();
  return metadata.needs_repair_mark || AwaitsRepair(metadata.membership);
}

std::vector<Slot> ListClosedSlots(const HealContext& context, std::vector<Slot> slots) {
  std::erase_if(slots, [&](Slot slot) { return !ListFilesOfMovedSlot(context, slot, 0); });
  return slots;
}

std::vector<ReportedFiles> ListReportedFiles(const HealContext& context, const std::vector<Slot>& slots) {
  std::vector<ReportedFiles> reports;
  for (const Slot slot : slots) {
    if (auto file_ids = ListFilesOfMovedSlot(context, slot, kMaxKeptFileCount))
      reports.push_back({slot, std::move(*file_ids)});
  }
  return reports;
}

Task<Result<std::set<Slot>>> FetchClosedSlots(ReplicaSet& source, std::vector<Slot> slots) {
  Call call(source, ListClosedSlotsRequest{slots});
  const auto is_closed = [&](Slot slot) {
    return std::ranges::count_if(call.replies, [&](const std::optional<std::vector<Slot>>& reply) {
             return reply && std::ranges::binary_search(*reply, slot);
           }) >= int{kQuorumSize};
  };
  co_await call.Gather({.initial_count = kReplicaCount, .limits_wait_for_third = true}, [&] {
    return call.CountStatus(Status::kOk) == kReplicaCount || std::ranges::all_of(slots, is_closed);
  });
  if (call.CountStatus(Status::kOk) < kQuorumSize)
    co_return MakeError(EROFS, "set {} has no quorum", source.GetIndex());
  std::set<Slot> closed_slots;
  std::ranges::copy_if(slots, std::inserter(closed_slots, closed_slots.end()), is_closed);
  co_return closed_slots;
}

Task<std::map<Slot, std::vector<FileId>>> FetchReportedFiles(ReplicaSet& source, std::vector<Slot> slots) {
  std::map<Slot, std::vector<FileId>> files;
  for (std::span<const Slot> rest = slots; !rest.empty();) {
    const std::span<const Slot> batch = rest.first(std::min(rest.size(), kMaxReportedSlotCount));
    rest = rest.subspan(batch.size());
    Call call(source, ListReportedFilesRequest{{batch.begin(), batch.end()}});
    if (!co_await call.GatherQuorum({.order = source.OrderVoters()})) break;
    std::map<Slot, size_t> reply_counts;
    std::map<Slot, std::set<FileId>> unions;
    for (const auto& reply : call.replies) {
      if (!reply) continue;
      for (const auto& [slot, file_ids] : *reply) {
        ++reply_counts[slot];
        unions[slot].insert(file_ids.begin(), file_ids.end());
      }
    }
    for (const auto& [slot, file_ids] : unions) {
      if (reply_counts[slot] >= kQuorumSize) files[slot].assign(file_ids.begin(), file_ids.end());
    }
  }
  co_return files;
}

void GracePeriodExpiry::WatchGate(Slot slot) {
  const SlotGate gate = context_.heal.replica.gates.Get(slot);
  if (gate.state != GateState::kOwned || !gate.keeps_orphans) {
    slots_.erase(slot);
    return;
  }
  slots_.insert(slot);
  if (tasks_.IsEmpty()) tasks_.Spawn(Run());
}

// No client reports to a set that it knows to be removed, so the last report there expires within the limit.
Task<> GracePeriodExpiry::Run() {
  const ClusterMap& map = context_.GetCluster().map;
  while (!slots_.empty()) {
    co_await context_.scheduler.Sleep(context_.timing.reachability_interval);
    for (const size_t set_index : map.removed_set_indexes)
      removal_times_.try_emplace(set_index, context_.scheduler.GetTime());
    std::map<size_t, std::vector<Slot>> overdue_slots;  // By source.
    for (const Slot slot : slots_) {
      const StoredGate& stored = *context_.heal.replica.gates.Find(slot);
      const auto removal = removal_times_.find(stored.gate.other_set_index);
      const TimePoint start_time =
          std::max(stored.change_time, removal != removal_times_.end() ? removal->second : TimePoint::min());
      if (context_.heal.quorum_clock.GetElapsedSince(start_time) >= context_.timing.GetSilenceLimit())
        overdue_slots[stored.gate.other_set_index].push_back(slot);
    }
    for (auto& [source_index, slots] : overdue_slots) {
      if (source_index < map.GetSetCount()) co_await EndGracePeriods(source_index, std::move(slots));
    }
  }
}

Task<> GracePeriodExpiry::EndGracePeriods(size_t source_index, std::vector<Slot> slots) {
  std::vector<MoveIdentity> moves;
  for (const Slot slot : slots) {
    const SlotGate gate = context_.heal.replica.gates.Get(slot);
    if (gate.other_set_index == source_index)
      moves.push_back({slot, gate.arrival_move_id, source_index, context_.GetOwnSetIndex()});
  }
  if (!removal_times_.contains(source_index)) {
    const Result<std::set<Slot>> closed_slots =
        co_await FetchClosedSlots(context_.GetSet(source_index), std::move(slots));
    std::erase_if(
        moves, [&](const MoveIdentity& move) { return !closed_slots || !closed_slots->contains(move.slot); });
  }
  TaskGroup updates(context_.scheduler);
  for (const MoveIdentity& move : moves) {
    CountBranch("grace period ended by the destination");
    co_await updates.WaitUntilBelow(kMaxConcurrentExpiries);
    updates.Spawn(EndGracePeriod(context_, move));
  }
  co_await updates.WaitForAll();
}

}  // namespace mendfs
