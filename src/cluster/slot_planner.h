// Chooses the set on which each slot should be, as a pure function of the sets' capacities and the slots'
// sizes. See journal/slot-planner.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"

namespace mendfs {

// A drain is refused if it would make a set fuller than this.
inline constexpr uint64_t kMaxDrainedFillPercent = 90;

// In these functions, `capacities` and `usable_bytes` are by set index, and the other lists by slot. A set
// with a capacity of 0 gets no slot. An empty `slot_bytes` means that all slots are empty. REQUIRES: some
// capacity is not 0.

// Returns the target set of each slot. Each set gets its share of the bytes, as far as whole slots allow, and
// then its share of the slots. Only sets above their share give up data. The moved slots are evenly spaced,
// because the shards of a directory are consecutive slots.
std::vector<uint16_t> PlanTargetSets(std::span<const uint16_t> owners, std::span<const uint64_t> capacities,
                                     std::span<const uint64_t> slot_bytes = {});

// Each set has its share of the slots within 1% or one slot, and its share of the bytes within 3%.
bool IsPlanBalanced(std::span<const uint16_t> targets, std::span<const uint64_t> capacities,
                    std::span<const uint64_t> slot_bytes = {});

// Fails with ENOSPC if `targets` fills some set to more than kMaxDrainedFillPercent of its `usable_bytes`.
// `other_bytes`, such as those of the indexes, are spread evenly over the slots.
Result<> CheckDataFits(std::span<const uint16_t> targets, std::span<const uint64_t> slot_bytes,
                       uint64_t other_bytes, std::span<const uint64_t> usable_bytes);

}  // namespace mendfs
