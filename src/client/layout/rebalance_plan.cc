#include "client/layout/rebalance_plan.h"

#include <algorithm>
#include <numeric>

#include "base/saturating.h"
#include "client/layout/set_measurement.h"
#include "cluster/slot_planner.h"

namespace mendfs {
namespace {

// Returns the weight of each set in the plan, and activates the joining sets that have been measured. With
// `assumes_capacities` the other joining sets count like the largest of those, so that sets which start in
// turn cause no slot to move twice.
Result<std::vector<uint64_t>> WeighSets(std::span<const std::optional<SetCapacity>> capacities,
                                        bool assumes_capacities, const Layout& previous, Layout& layout) {
  std::vector<uint64_t> weights(capacities.size());
  uint64_t assumed_bytes = 0;
  for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
    const std::optional<SetCapacity>& capacity = capacities[set_index];
    const SetState state = layout.GetSetState(set_index);
    if (!capacity && state == SetState::kActive) {
      return MakeError(EAGAIN, "the capacity of set {} is unknown, because its servers do not vote",
                       set_index);
    }
    if (!capacity || state >= SetState::kDraining) continue;
    weights[set_index] = capacity->total_bytes;
    if (previous.GetSetState(set_index) != SetState::kJoining) continue;
    assumed_bytes = std::max(assumed_bytes, capacity->total_bytes);
    layout.SetSetState(set_index, SetState::kActive);
  }
  for (size_t set_index = 0; assumes_capacities && set_index < capacities.size(); ++set_index) {
    if (layout.GetSetState(set_index) == SetState::kJoining) weights[set_index] = assumed_bytes;
  }
  if (std::ranges::max(weights) > 0) return weights;
  return MakeError(ENOSPC, "no set would be left to hold the data; add a set and start its servers first");
}

Result<> CheckDrainFits(const ClusterMeasurement& measurement, std::span<const uint16_t> targets) {
  uint64_t data_bytes = 0;
  std::vector<uint64_t> usable_bytes;
  usable_bytes.reserve(measurement.capacities.size());
  for (const std::optional<SetCapacity>& capacity : measurement.capacities) {
    data_bytes += capacity ? capacity->data_bytes : 0;
    usable_bytes.push_back(capacity ? capacity->data_bytes + capacity->free_bytes : 0);
  }
  const uint64_t blob_bytes =
      std::accumulate(measurement.slot_bytes.begin(), measurement.slot_bytes.end(), uint64_t{0});
  return CheckDataFits(targets, measurement.slot_bytes, SubtractSaturating(data_bytes, blob_bytes),
                       usable_bytes);
}

// Returns the set that `layout` drains and `previous` does not.
std::optional<size_t> FindNewDrain(const Layout& previous, const Layout& layout) {
  for (size_t set_index = 0; set_index < layout.set_states.size(); ++set_index) {
    if (layout.GetSetState(set_index) == SetState::kDraining &&
        previous.GetSetState(set_index) != SetState::kDraining)
      return set_index;
  }
  return std::nullopt;
}

Result<> UpdateTargets(const ClusterMap& map, ClusterMeasurement measurement, Layout& layout) {
  measurement.capacities.resize(map.GetSetCount());
  const std::optional<size_t> drained_index = FindNewDrain(map.GetLayout(), layout);
  ASSIGN_OR_RETURN(const std::vector<uint64_t> weights,
                   WeighSets(measurement.capacities, !drained_index, map.GetLayout(), layout));
  std::vector<uint16_t> targets(kSlotCount);
  for (Slot slot = 0; slot < kSlotCount; ++slot)
    targets[slot] = static_cast<uint16_t>(layout.GetTargetSet(map, slot));
  // A new plan would cancel the moves in progress.
  if (IsPlanBalanced(targets, weights, measurement.slot_bytes)) return {};
  std::vector<uint16_t> planned = PlanTargetSets(measurement.owners, weights, measurement.slot_bytes);
  // A set without slots, such as one with a wrong address, can always go, unless another drain needs it.
  const auto is_draining = [&](size_t set_index) {
    return layout.GetSetState(set_index) == SetState::kDraining;
  };
  if (drained_index && std::ranges::any_of(measurement.owners, is_draining))
    RETURN_IF_ERROR(CheckDrainFits(measurement, planned));
  if (planned != targets) layout.target_sets = std::move(planned);
  return {};
}

}  // namespace

Task<Result<>> ChangeLayoutAndPlan(Session& session, std::function<Result<>(Layout&)> change) {
  CO_RETURN_IF_ERROR(co_await RefreshLayout(session));
  CO_ASSIGN_OR_RETURN(const ClusterMeasurement measurement, co_await MeasureCluster(session.cluster));
  co_return co_await ChangeLayout(session, [&](Layout& layout) -> Result<> {
    RETURN_IF_ERROR(change(layout));
    return UpdateTargets(session.cluster.map, measurement, layout);
  });
}

}  // namespace mendfs
