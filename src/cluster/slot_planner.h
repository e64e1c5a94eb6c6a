// Chooses the set on which each slot should be, as a pure function of the sets' capacities. See
// journal/slot-planner.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"

namespace mendfs {

// A drain is refused if the remaining sets would be fuller than this.
inline constexpr uint64_t kMaxDrainedFillPercent = 90;

// By set index: the slot count that is nearest to the set's share of the capacity. A set with a capacity of 0
// gets no slot. REQUIRES: some capacity is not 0.
std::vector<size_t> ComputeSlotQuotas(std::span<const uint64_t> capacities);

// Returns the target set of each slot. Only sets above their quota lose slots, and only sets below it gain
// them, so no plan moves fewer. The moved slots are evenly spaced, because the shards of a directory are
// consecutive slots. REQUIRES: `owners` has a set index for each slot.
std::vector<uint16_t> PlanTargetSets(std::span<const uint16_t> owners, std::span<const uint64_t> capacities);

// No set's count in `targets` differs from its quota by more than 1%, or one slot, and only sets with a
// capacity have any.
bool IsPlanBalanced(std::span<const uint16_t> targets, std::span<const uint64_t> capacities);

// Fails with ENOSPC if some set's share of `data_bytes` exceeds kMaxDrainedFillPercent of its `usable_bytes`.
Result<> CheckDataFits(uint64_t data_bytes, std::span<const uint64_t> capacities,
                       std::span<const uint64_t> usable_bytes);

}  // namespace mendfs
