#include "client/file_placement.h"

#include <algorithm>
#include <vector>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// A set may exceed the mean by this fraction of what the mean lacks to 100%.
constexpr int kMarginDivisor = 8;
// From here on, a set that has never replied to this client is probably the better choice.
constexpr int kNearlyFullPercent = 95;

std::optional<int> FindUsedPercent(ClusterClient& cluster, size_t set_index) {
  const ReplicaSet* set = cluster.FindSet(set_index);
  return set != nullptr ? set->GetUsedPercent() : std::nullopt;
}

// The mean is weighted by slots. A set that has only begun to import would otherwise get all new files.
int ComputeMaxUsedPercent(ClusterClient& cluster) {
  double sum = 0;
  size_t slot_count = 0;
  for (size_t index = 0; index < cluster.GetSetCount(); ++index) {
    const std::optional<int> percent = FindUsedPercent(cluster, index);
    if (!percent || !cluster.map.IsSetActive(index)) continue;
    slot_count += cluster.GetSlotMap().GetSlotCount(index);
    sum += static_cast<double>(cluster.GetSlotMap().GetSlotCount(index) * *percent);
  }
  const double mean = slot_count > 0 ? sum / static_cast<double>(slot_count) : 100;
  return static_cast<int>(mean + (100 - mean) / kMarginDivisor);
}

// Returns a random slot among those of the sets for which is_eligible(set_index) is true.
template <typename Predicate>
std::optional<Slot> DrawSlot(ClusterClient& cluster, Predicate is_eligible) {
  std::vector<bool> is_set_eligible(cluster.GetSetCount());
  for (size_t index = 0; index < cluster.GetSetCount(); ++index)
    is_set_eligible[index] = cluster.GetSlotMap().GetSlotCount(index) > 0 && is_eligible(index);
  if (std::ranges::count(is_set_eligible, true) == 0) return std::nullopt;
  auto slot = static_cast<Slot>(cluster.scheduler.DrawRandom() % kSlotCount);
  while (!is_set_eligible[cluster.GetSetIndexOfSlot(slot)]) slot = (slot + 1) % kSlotCount;
  return slot;
}

}  // namespace

Slot ChooseFileSlot(ClusterClient& cluster, Slot entry_slot) {
  const ReplicaSet& entry_set = cluster.GetSetOfSlot(entry_slot);
  const bool is_accepting = entry_set.AcceptsNewFiles();
  const int entry_percent = entry_set.GetUsedPercent().value_or(0);
  if (is_accepting && entry_percent <= 100 / kMarginDivisor) return entry_slot;
  const int max_percent = ComputeMaxUsedPercent(cluster);
  const bool tries_unknown_sets = !is_accepting || entry_percent >= kNearlyFullPercent;
  if (!tries_unknown_sets && entry_percent <= max_percent) return entry_slot;
  const bool is_entry_set_avoided = !is_accepting || entry_percent > max_percent;
  const auto accepts_files = [&](size_t index) {
    const ReplicaSet* set = cluster.FindSet(index);
    return set == nullptr || set->AcceptsNewFiles();
  };
  std::optional<Slot> slot = DrawSlot(cluster, [&](size_t index) {
    const std::optional<int> percent = FindUsedPercent(cluster, index);
    return cluster.map.IsSetActive(index) && accepts_files(index) &&
           (percent ? is_entry_set_avoided && *percent <= max_percent : tries_unknown_sets);
  });
  if (slot && is_accepting) CountBranch("new file placed on an emptier set");
  if (!slot && !is_accepting) slot = DrawSlot(cluster, accepts_files);
  return slot.value_or(entry_slot);
}

}  // namespace mendfs
