#include "cluster/slot_planner.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "cluster/cluster_map.h"

namespace mendfs {
namespace {

double SumCapacities(std::span<const uint64_t> capacities) {
  return std::accumulate(capacities.begin(), capacities.end(), 0.0);
}

std::vector<size_t> CountSlotsBySet(std::span<const uint16_t> sets, size_t set_count) {
  std::vector<size_t> counts(set_count);
  for (const uint16_t set_index : sets) ++counts[set_index];
  return counts;
}

// Multiples of the golden ratio are evenly spread over [0, 1), also those of any consecutive indexes.
double GetPhase(size_t set_index) { return std::fmod(static_cast<double>(set_index) * std::numbers::phi, 1); }

// Returns every n-th slot of each set above its quota, in rising order. The sets start at different phases,
// or they would give up consecutive slots.
std::vector<Slot> SelectSurplusSlots(std::span<const uint16_t> owners, std::span<const size_t> counts,
                                     std::span<const size_t> quotas) {
  std::vector<size_t> credits(counts.size());
  for (size_t set_index = 0; set_index < counts.size(); ++set_index)
    credits[set_index] = static_cast<size_t>(GetPhase(set_index) * static_cast<double>(counts[set_index]));
  std::vector<Slot> slots;
  for (size_t slot = 0; slot < owners.size(); ++slot) {
    const size_t owner = owners[slot];
    credits[owner] += counts[owner] - std::min(counts[owner], quotas[owner]);
    if (credits[owner] < counts[owner]) continue;
    credits[owner] -= counts[owner];
    slots.push_back(static_cast<Slot>(slot));
  }
  return slots;
}

// Lists each set below its quota once for each slot that it lacks, with the entries of a set evenly spaced.
std::vector<uint16_t> OrderReceivers(std::span<const size_t> counts, std::span<const size_t> quotas) {
  std::vector<std::pair<double, uint16_t>> positions;
  for (size_t set_index = 0; set_index < counts.size(); ++set_index) {
    const size_t deficit = quotas[set_index] - std::min(quotas[set_index], counts[set_index]);
    for (size_t index = 0; index < deficit; ++index) {
      positions.emplace_back(
          (static_cast<double>(index) + GetPhase(set_index)) / static_cast<double>(deficit),
          static_cast<uint16_t>(set_index));
    }
  }
  std::ranges::sort(positions);
  std::vector<uint16_t> receivers(positions.size());
  std::ranges::transform(positions, receivers.begin(), &std::pair<double, uint16_t>::second);
  return receivers;
}

}  // namespace

std::vector<size_t> ComputeSlotQuotas(std::span<const uint64_t> capacities) {
  const double total = SumCapacities(capacities);
  MENDFS_CHECK(total > 0);
  std::vector<size_t> quotas(capacities.size());
  // The negated fraction of each share, so that the largest ones are rounded up.
  std::vector<std::pair<double, size_t>> remainders;
  size_t assigned_count = 0;
  for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
    if (capacities[set_index] == 0) continue;
    const double share = static_cast<double>(capacities[set_index]) / total * kSlotCount;
    quotas[set_index] = static_cast<size_t>(share);
    assigned_count += quotas[set_index];
    remainders.emplace_back(std::floor(share) - share, set_index);
  }
  std::ranges::sort(remainders);
  for (size_t index = 0; assigned_count + index < kSlotCount; ++index) ++quotas[remainders[index].second];
  return quotas;
}

std::vector<uint16_t> PlanTargetSets(std::span<const uint16_t> owners, std::span<const uint64_t> capacities) {
  const std::vector<size_t> quotas = ComputeSlotQuotas(capacities);
  const std::vector<size_t> counts = CountSlotsBySet(owners, capacities.size());
  const std::vector<Slot> slots = SelectSurplusSlots(owners, counts, quotas);
  const std::vector<uint16_t> receivers = OrderReceivers(counts, quotas);
  MENDFS_CHECK(slots.size() == receivers.size());
  std::vector<uint16_t> targets(owners.begin(), owners.end());
  for (size_t index = 0; index < slots.size(); ++index) targets[slots[index]] = receivers[index];
  return targets;
}

bool IsPlanBalanced(std::span<const uint16_t> targets, std::span<const uint64_t> capacities) {
  const std::vector<size_t> quotas = ComputeSlotQuotas(capacities);
  const std::vector<size_t> counts = CountSlotsBySet(targets, capacities.size());
  for (size_t set_index = 0; set_index < quotas.size(); ++set_index) {
    const size_t tolerance = capacities[set_index] == 0 ? 0 : std::max<size_t>(1, quotas[set_index] / 100);
    const auto [low, high] = std::minmax(counts[set_index], quotas[set_index]);
    if (high - low > tolerance) return false;
  }
  return true;
}

Result<> CheckDataFits(uint64_t data_bytes, std::span<const uint64_t> capacities,
                       std::span<const uint64_t> usable_bytes) {
  const std::vector<size_t> quotas = ComputeSlotQuotas(capacities);
  for (size_t set_index = 0; set_index < quotas.size(); ++set_index) {
    const double share_bytes =
        static_cast<double>(data_bytes) * static_cast<double>(quotas[set_index]) / kSlotCount;
    if (share_bytes * 100 <= static_cast<double>(usable_bytes[set_index]) * kMaxDrainedFillPercent) continue;
    return MakeError(
        ENOSPC,
        "the data would not fit: set {} would hold {:.0f} of the cluster's {} bytes, and a drain may "
        "fill only {}% of its {} usable bytes; add a set or delete files first",
        set_index, share_bytes, data_bytes, kMaxDrainedFillPercent, usable_bytes[set_index]);
  }
  return {};
}

}  // namespace mendfs
