#include "client/file_placement.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "rpc/map_refresher.h"

namespace mendfs {
namespace {

// A set may exceed the mean by this fraction of what the mean lacks to 100%.
constexpr int kMarginDivisor = 8;
// From here on, a client that knows of no emptier set asks those that have not replied to it lately.
constexpr int kNearlyFullPercent = 90;
// From here on, a set gets no new files while another one has much more space, however few slots that has.
constexpr int kCriticalPercent = 95;
constexpr size_t kMaxSurveyedSetCount = 8;  // At a time.
constexpr int kSurveyTimeoutFactor = 10;    // Of the hedge delay.
constexpr int kMaxReplyAgeFactor = 4;       // Of the interval at which a mount pings all servers.

std::optional<int> FindUsedPercent(ClusterClient& cluster, size_t set_index) {
  ReplicaSet* set = cluster.FindSet(set_index);
  const TimePoint min_time =
      cluster.scheduler.GetRecentTime() - kMaxReplyAgeFactor * cluster.timing.reachability_interval;
  for (size_t index = 0; set != nullptr && index < kReplicaCount; ++index) {
    if (set->GetChannel(index).GetLastReplyTime() >= min_time) return set->GetUsedPercent();
  }
  return std::nullopt;
}

bool AcceptsNewFiles(ClusterClient& cluster, size_t set_index) {
  const ReplicaSet* set = cluster.FindSet(set_index);
  return set == nullptr || set->AcceptsNewFiles();
}

// Of the active sets that take new files. Returns 100 if none is known.
int FindMinUsedPercent(ClusterClient& cluster) {
  int min_percent = 100;
  for (size_t index = 0; index < cluster.GetSetCount(); ++index) {
    if (cluster.GetSlotMap().GetSlotCount(index) > 0 && cluster.map.IsSetActive(index) &&
        AcceptsNewFiles(cluster, index))
      min_percent = std::min(min_percent, FindUsedPercent(cluster, index).value_or(100));
  }
  return min_percent;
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
  const auto max_percent = static_cast<int>(mean + (100 - mean) / kMarginDivisor);
  if (max_percent < kCriticalPercent) return max_percent;
  return std::clamp(std::midpoint(FindMinUsedPercent(cluster), 100), kCriticalPercent - 1, max_percent);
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

// Returns nothing unless a set is known to be within the limit, and the entry's set is not.
std::optional<Slot> DrawSlotOfEmptierSet(ClusterClient& cluster, const ReplicaSet& entry_set) {
  const int max_percent = ComputeMaxUsedPercent(cluster);
  if (entry_set.AcceptsNewFiles() && entry_set.GetUsedPercent() <= max_percent) return std::nullopt;
  return DrawSlot(cluster, [&](size_t index) {
    return cluster.map.IsSetActive(index) && AcceptsNewFiles(cluster, index) &&
           FindUsedPercent(cluster, index).value_or(max_percent + 1) <= max_percent;
  });
}

// In a random rotation, so that clients find different ones.
std::vector<size_t> ListUnknownSets(ClusterClient& cluster) {
  std::vector<size_t> set_indexes = cluster.map.ListRemainingSetIndexes();
  std::erase_if(set_indexes, [&](size_t index) {
    return cluster.GetSlotMap().GetSlotCount(index) == 0 || FindUsedPercent(cluster, index) ||
           (cluster.FindSet(index) != nullptr && !cluster.GetSet(index).HasQuorum());
  });
  if (set_indexes.size() > kMaxSurveyedSetCount) {
    const auto offset = static_cast<ptrdiff_t>(cluster.scheduler.DrawRandom() % set_indexes.size());
    std::ranges::rotate(set_indexes, set_indexes.begin() + offset);
  }
  return set_indexes;
}

// Returns false at a timeout.
Task<bool> SurveySets(ClusterClient& cluster, std::span<const size_t> set_indexes) {
  CountBranch("sets asked for their space");
  Signal replied(cluster.scheduler);
  size_t pending_count = set_indexes.size();
  const auto ping_set = [&](size_t set_index) -> Task<> {
    ReplicaSet& set = cluster.GetSet(set_index);
    Call call(set, PingRequest{});
    co_await call.Gather({.order = set.OrderVoters(), .initial_count = 1},
                         [&] { return call.CountStatus(Status::kOk) > 0; });
    --pending_count;
    replied.NotifyAll();
  };
  const TimePoint deadline = cluster.scheduler.GetTime() + kSurveyTimeoutFactor * cluster.timing.hedge_delay;
  TaskScope pings;
  for (const size_t set_index : set_indexes) pings.Spawn(ping_set(set_index));
  while (pending_count > 0 && cluster.scheduler.GetTime() < deadline) co_await replied.Wait(deadline);
  co_return pending_count == 0;
}

// A create commits on the entry's set alone, so only the first write would show that another one is full.
Task<> SearchSetWithSpace(ClusterClient& cluster) {
  const auto is_found = [&] { return FindMinUsedPercent(cluster) < kNearlyFullPercent; };
  if (is_found()) co_return;
  // An added set may have got its first slot since the last fetch.
  co_await cluster.GetMapRefresher().FetchNow();
  const std::vector<size_t> unknown_indexes = ListUnknownSets(cluster);
  for (std::span remaining(unknown_indexes); !remaining.empty() && !is_found();) {
    const std::span batch = remaining.first(std::min(remaining.size(), kMaxSurveyedSetCount));
    if (!co_await SurveySets(cluster, batch)) break;
    remaining = remaining.subspan(batch.size());
  }
}

}  // namespace

Task<Slot> ChooseFileSlot(ClusterClient& cluster, Slot entry_slot) {
  if (cluster.GetSetOfSlot(entry_slot).GetUsedPercent() >= kNearlyFullPercent)
    co_await SearchSetWithSpace(cluster);
  const ReplicaSet& entry_set = cluster.GetSetOfSlot(entry_slot);
  if (entry_set.AcceptsNewFiles() && entry_set.GetUsedPercent() <= 100 / kMarginDivisor) co_return entry_slot;
  std::optional<Slot> slot = DrawSlotOfEmptierSet(cluster, entry_set);
  if (slot) CountBranch("new file placed on an emptier set");
  if (!slot && !entry_set.AcceptsNewFiles())
    slot = DrawSlot(cluster, [&](size_t index) { return AcceptsNewFiles(cluster, index); });
  co_return slot.value_or(entry_slot);
}

}  // namespace mendfs
