#include "cluster/slot_planner.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "cluster/cluster_map.h"

namespace mendfs {
namespace {

// Of a set's share of the bytes.
constexpr double kByteTolerance = 0.03;

double SumAsDouble(std::span<const uint64_t> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

std::vector<size_t> CountSlotsBySet(std::span<const uint16_t> sets, size_t set_count) {
  std::vector<size_t> counts(set_count);
  for (const uint16_t set_index : sets) ++counts[set_index];
  return counts;
}

// Multiples of the golden ratio are evenly spread over [0, 1), also those of any consecutive indexes.
double GetPhase(size_t index) { return std::fmod(static_cast<double>(index) * std::numbers::phi, 1); }

// By set index: the slot count that is nearest to the set's share of the capacity.
std::vector<size_t> ComputeSlotQuotas(std::span<const uint64_t> capacities) {
  const double total = SumAsDouble(capacities);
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

// Returns every n-th movable slot of each set above its quota, in rising order. The sets start at different
// phases, or they would give up consecutive slots.
std::vector<Slot> SelectSurplusSlots(std::span<const uint16_t> owners, std::span<const Slot> movable_slots,
                                     std::span<const size_t> counts, std::span<const size_t> quotas) {
  std::vector<size_t> movable_counts(counts.size());
  for (const Slot slot : movable_slots) ++movable_counts[owners[slot]];
  std::vector<size_t> credits(counts.size());
  for (size_t set_index = 0; set_index < counts.size(); ++set_index) {
    credits[set_index] =
        static_cast<size_t>(GetPhase(set_index) * static_cast<double>(movable_counts[set_index]));
  }
  std::vector<Slot> slots;
  for (const Slot slot : movable_slots) {
    const size_t owner = owners[slot];
    credits[owner] += counts[owner] - std::min(counts[owner], quotas[owner]);
    if (credits[owner] < movable_counts[owner]) continue;
    credits[owner] -= movable_counts[owner];
    slots.push_back(slot);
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

// Moves only slots whose entry in `slot_bytes` is 0 or absent.
std::vector<uint16_t> BalanceSlotCounts(std::span<const uint16_t> owners,
                                        std::span<const uint64_t> capacities,
                                        std::span<const uint64_t> slot_bytes) {
  std::vector<Slot> movable_slots;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slot_bytes.empty() || slot_bytes[slot] == 0) movable_slots.push_back(slot);
  }
  const std::vector<size_t> quotas = ComputeSlotQuotas(capacities);
  const std::vector<size_t> counts = CountSlotsBySet(owners, capacities.size());
  const std::vector<Slot> slots = SelectSurplusSlots(owners, movable_slots, counts, quotas);
  const std::vector<uint16_t> receivers = OrderReceivers(counts, quotas);
  std::vector<uint16_t> targets(owners.begin(), owners.end());
  for (size_t index = 0; index < slots.size(); ++index)
    targets[slots[index]] = receivers[index * receivers.size() / slots.size()];
  return targets;
}

// The bytes of each set under an assignment of the slots, compared with its share.
class ByteBalance {
 public:
  ByteBalance(std::span<const uint16_t> sets, std::span<const uint64_t> capacities,
              std::span<const uint64_t> slot_bytes)
      : sets_(sets.begin(), sets.end()),
        slot_bytes_(slot_bytes),
        shares_(capacities.size()),
        excesses_(capacities.size()) {
    const double bytes_per_capacity = SumAsDouble(slot_bytes) / SumAsDouble(capacities);
    for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
      shares_[set_index] = bytes_per_capacity * static_cast<double>(capacities[set_index]);
      excesses_[set_index] = -shares_[set_index];
    }
    for (size_t slot = 0; slot < slot_bytes.size(); ++slot)
      excesses_[sets[slot]] += static_cast<double>(slot_bytes[slot]);
  }

  const std::vector<uint16_t>& GetSets() const { return sets_; }

  bool IsBalanced() const {
    for (size_t set_index = 0; set_index < shares_.size(); ++set_index) {
      if (!IsWithinTolerance(set_index)) return false;
    }
    return true;
  }

  // Moves the slot if its set has no share, or if neither set then passes its share.
  void MoveIfFitting(Slot slot, size_t preferred_index) {
    const auto bytes = static_cast<double>(slot_bytes_[slot]);
    const bool must_move = shares_[sets_[slot]] == 0;
    if (!must_move && bytes > excesses_[sets_[slot]]) return;
    const size_t receiver = bytes <= -excesses_[preferred_index] ? preferred_index : FindEmptiestSet();
    if (must_move || bytes <= -excesses_[receiver]) Move(slot, receiver);
  }

  // Moves the slot if that brings two sets closer to their shares, and one of them is not close enough. The
  // receiver must end less full than the donor is, so that no plan overfills a small set.
  void MoveIfCloser(Slot slot) {
    const size_t donor = sets_[slot];
    if (excesses_[donor] <= 0) return;
    const size_t receiver = FindEmptiestSet();
    const auto bytes = static_cast<double>(slot_bytes_[slot]);
    if (bytes + 1 < excesses_[donor] - excesses_[receiver] &&
        (excesses_[receiver] + bytes) * shares_[donor] < excesses_[donor] * shares_[receiver] &&
        !(IsWithinTolerance(donor) && IsWithinTolerance(receiver)))
      Move(slot, receiver);
  }

 private:
  bool IsWithinTolerance(size_t set_index) const {
    return std::abs(excesses_[set_index]) <= kByteTolerance * shares_[set_index];
  }

  size_t FindEmptiestSet() const {
    size_t emptiest = 0;
    for (size_t set_index = 1; set_index < shares_.size(); ++set_index) {
      if (shares_[emptiest] == 0 || (shares_[set_index] > 0 && excesses_[set_index] < excesses_[emptiest]))
        emptiest = set_index;
    }
    return emptiest;
  }

  void Move(Slot slot, size_t receiver) {
    excesses_[sets_[slot]] -= static_cast<double>(slot_bytes_[slot]);
    excesses_[receiver] += static_cast<double>(slot_bytes_[slot]);
    sets_[slot] = static_cast<uint16_t>(receiver);
  }

  std::vector<uint16_t> sets_;
  std::span<const uint64_t> slot_bytes_;
  std::vector<double> shares_;
  std::vector<double> excesses_;  // Negative below the share.
};

// Moves only slots with data, and prefers the moves of `spaced_targets`.
std::vector<uint16_t> BalanceBytes(std::span<const uint16_t> owners, std::span<const uint16_t> spaced_targets,
                                   std::span<const uint64_t> capacities,
                                   std::span<const uint64_t> slot_bytes) {
  std::vector<Slot> slots;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slot_bytes[slot] > 0) slots.push_back(slot);
  }
  // The large slots come first, so that the small ones can fill the rest.
  std::ranges::sort(slots, std::greater(), [&](Slot slot) {
    return std::tuple(spaced_targets[slot] != owners[slot], slot_bytes[slot], GetPhase(slot));
  });
  ByteBalance balance(owners, capacities, slot_bytes);
  for (const Slot slot : slots) balance.MoveIfFitting(slot, spaced_targets[slot]);
  std::ranges::sort(slots, {}, [&](Slot slot) { return std::pair(slot_bytes[slot], GetPhase(slot)); });
  for (const Slot slot : slots) balance.MoveIfCloser(slot);
  return balance.GetSets();
}

}  // namespace

std::vector<uint16_t> PlanTargetSets(std::span<const uint16_t> owners, std::span<const uint64_t> capacities,
                                     std::span<const uint64_t> slot_bytes) {
  std::vector<uint16_t> targets = BalanceSlotCounts(owners, capacities, {});
  if (ByteBalance(targets, capacities, slot_bytes).IsBalanced()) return targets;
  return BalanceSlotCounts(BalanceBytes(owners, targets, capacities, slot_bytes), capacities, slot_bytes);
}

bool IsPlanBalanced(std::span<const uint16_t> targets, std::span<const uint64_t> capacities,
                    std::span<const uint64_t> slot_bytes) {
  const std::vector<size_t> quotas = ComputeSlotQuotas(capacities);
  const std::vector<size_t> counts = CountSlotsBySet(targets, capacities.size());
  for (size_t set_index = 0; set_index < quotas.size(); ++set_index) {
    const size_t tolerance = capacities[set_index] == 0 ? 0 : std::max<size_t>(1, quotas[set_index] / 100);
    const size_t difference =
        std::max(counts[set_index], quotas[set_index]) - std::min(counts[set_index], quotas[set_index]);
    if (difference > tolerance) return false;
  }
  return ByteBalance(targets, capacities, slot_bytes).IsBalanced();
}

Result<> CheckDataFits(std::span<const uint16_t> targets, std::span<const uint64_t> slot_bytes,
                       uint64_t other_bytes, std::span<const uint64_t> usable_bytes) {
  std::vector<double> set_bytes(usable_bytes.size());
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    set_bytes[targets[slot]] +=
        static_cast<double>(slot_bytes[slot]) + static_cast<double>(other_bytes) / kSlotCount;
  }
  for (size_t set_index = 0; set_index < set_bytes.size(); ++set_index) {
    if (set_bytes[set_index] * 100 <= static_cast<double>(usable_bytes[set_index]) * kMaxDrainedFillPercent)
      continue;
    return MakeError(
        ENOSPC,
        "the data would not fit: set {} would hold {:.0f} bytes, and a drain may fill only {}% of its {} "
        "usable bytes; add a set or delete files first",
        set_index, set_bytes[set_index], kMaxDrainedFillPercent, usable_bytes[set_index]);
  }
  return {};
}

}  // namespace mendfs
