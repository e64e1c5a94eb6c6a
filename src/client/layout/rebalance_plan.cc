#include "client/layout/rebalance_plan.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/operations/get_capacity.h"
#include "cluster/slot_planner.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// By set index. A joining set has no value until its three members vote.
using SetCapacities = std::vector<std::optional<SetCapacity>>;

// Its servers may not have been started, so there is no retry.
Task<std::optional<SetCapacity>> MeasureJoiningSet(ReplicaSet& set) {
  Call<StatusRequest> call(set, {});
  co_await call.Gather({.initial_count = kReplicaCount},
                       [&] { return call.CountStatus(Status::kOk) == kReplicaCount; });
  const auto is_voting = [](const std::optional<ServerStatus>& status) {
    return status && status->state == ReplicaState::kVoting;
  };
  if (!std::ranges::all_of(call.replies, is_voting)) co_return std::nullopt;
  std::optional<SetCapacity> capacity = ComputeSetCapacity(call.replies);
  co_return capacity;
}

Task<Result<SetCapacities>> MeasureSets(ClusterClient& cluster, std::span<const uint16_t> owners) {
  SetCapacities capacities(cluster.GetSetCount());
  const auto measure_set = [&](size_t set_index) -> Task<Result<>> {
    ReplicaSet& set = cluster.GetSet(set_index);
    if (cluster.map.GetLayout().GetSetState(set_index) == SetState::kActive ||
        std::ranges::count(owners, set_index) > 0) {
      CO_ASSIGN_OR_RETURN(capacities[set_index], co_await GetSetCapacity(set));
    } else {
      capacities[set_index] = co_await MeasureJoiningSet(set);
    }
    co_return {};
  };
  TaskGroup calls(cluster.scheduler);
  for (const size_t set_index : cluster.map.ListRemainingSetIndexes()) calls.Spawn(measure_set(set_index));
  CO_RETURN_IF_ERROR(co_await calls.Join());
  co_return capacities;
}

// Returns the weight of each set in the plan, and activates the joining sets that have been measured. The
// other joining sets count like the largest of those, so that sets which start in turn cause no slot to move
// twice.
std::vector<uint64_t> WeighSets(const SetCapacities& capacities, Layout& layout) {
  std::vector<uint64_t> weights(capacities.size());
  uint64_t assumed_bytes = 0;
  for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
    const std::optional<SetCapacity>& capacity = capacities[set_index];
    if (!capacity || layout.GetSetState(set_index) >= SetState::kDraining) continue;
    weights[set_index] = capacity->total_bytes;
    if (layout.GetSetState(set_index) != SetState::kJoining) continue;
    assumed_bytes = std::max(assumed_bytes, capacity->total_bytes);
    layout.SetSetState(set_index, SetState::kActive);
  }
  for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
    if (layout.GetSetState(set_index) == SetState::kJoining) weights[set_index] = assumed_bytes;
  }
  return weights;
}

Result<> CheckDrainFits(const SetCapacities& capacities, const Layout& layout) {
  uint64_t data_bytes = 0;
  std::vector<uint64_t> weights(capacities.size());
  std::vector<uint64_t> usable_bytes(capacities.size());
  for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
    const SetCapacity capacity = capacities[set_index].value_or(SetCapacity());
    data_bytes += capacity.data_bytes;
    if (layout.GetSetState(set_index) >= SetState::kDraining) continue;
    weights[set_index] = capacity.total_bytes;
    usable_bytes[set_index] = capacity.data_bytes + capacity.free_bytes;
  }
  return CheckDataFits(data_bytes, weights, usable_bytes);
}

bool StartsDrain(const Layout& previous, const Layout& layout) {
  for (size_t set_index = 0; set_index < layout.set_states.size(); ++set_index) {
    if (layout.GetSetState(set_index) == SetState::kDraining &&
        previous.GetSetState(set_index) != SetState::kDraining)
      return true;
  }
  return false;
}

Result<> UpdateTargets(const ClusterMap& map, std::span<const uint16_t> owners, SetCapacities capacities,
                       Layout& layout) {
  capacities.resize(map.GetSetCount());
  for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
    if (!capacities[set_index] && layout.GetSetState(set_index) == SetState::kActive)
      return MakeError(EAGAIN, "the capacity of set {} is unknown; try again once its servers vote",
                       set_index);
  }
  const std::vector<uint64_t> weights = WeighSets(capacities, layout);
  if (std::ranges::max(weights) == 0)
    return MakeError(ENOSPC, "no set would be left to hold the data; add a set and start its servers first");
  if (StartsDrain(map.GetLayout(), layout)) RETURN_IF_ERROR(CheckDrainFits(capacities, layout));
  std::vector<uint16_t> targets(kSlotCount);
  for (Slot slot = 0; slot < kSlotCount; ++slot)
    targets[slot] = static_cast<uint16_t>(layout.GetTargetSet(map, slot));
  // A new plan would cancel the moves in progress.
  if (!IsPlanBalanced(targets, weights)) layout.target_sets = PlanTargetSets(owners, weights);
  return {};
}

}  // namespace

Task<Result<>> ChangeLayoutAndPlan(Session& session, std::function<Result<>(Layout&)> change) {
  ClusterClient& cluster = session.cluster;
  CO_RETURN_IF_ERROR(co_await RefreshLayout(session));
  co_await RefreshSlotMap(cluster);
  std::vector<uint16_t> owners(kSlotCount);
  for (Slot slot = 0; slot < kSlotCount; ++slot)
    owners[slot] = static_cast<uint16_t>(cluster.GetSetIndexOfSlot(slot));
  CO_ASSIGN_OR_RETURN(const SetCapacities capacities, co_await MeasureSets(cluster, owners));
  co_return co_await ChangeLayout(session, [&](Layout& layout) -> Result<> {
    RETURN_IF_ERROR(change(layout));
    return UpdateTargets(cluster.map, owners, capacities, layout);
  });
}

}  // namespace mendfs
