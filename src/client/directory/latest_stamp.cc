#include "client/directory/latest_stamp.h"

#include <algorithm>
#include <functional>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// In descending order of their clocks, and each change once.
std::vector<NameChange> ListCandidates(const ShardReplies& replies) {
  std::vector<NameChange> candidates;
  for (const ShardSummary& reply : replies) {
    for (NameChange change : reply.recent.changes) {
      change.is_copied = false;
      if (std::ranges::count(candidates, change) == 0) candidates.push_back(std::move(change));
    }
  }
  std::ranges::sort(candidates, std::greater(), &NameChange::clock);
  return candidates;
}

// The replicas that have stored the entry with `candidate`.
size_t CountHolders(const ShardReplies& replies, const NameChange& candidate) {
  return std::ranges::count_if(replies, [&](const ShardSummary& reply) {
    return std::ranges::count(reply.recent.changes, candidate) > 0;
  });
}

// Whether a full list may have dropped a chosen change above `clock`.
bool MayOmitChange(const ShardReplies& replies, Clock clock) {
  return std::ranges::any_of(replies, [clock](const ShardSummary& reply) {
    const std::vector<NameChange>& changes = reply.recent.changes;
    return changes.size() == RecentChanges::kMaxCount && changes.back().clock > clock;
  });
}

}  // namespace

ShardReplies SelectShard(const ShardLists& lists, size_t index) {
  ShardReplies replies;
  for (const auto& list : lists) {
    if (list && index < list->size()) replies.push_back((*list)[index]);
  }
  return replies;
}

Task<Result<ShardStamp>> FindLatestStamp(Session& session, Key guard_key, ShardReplies replies,
                                         Clock known_clock, ReadOptions options) {
  ShardStamp stamp{GetSlot(guard_key)};
  for (const ShardSummary& reply : replies) stamp.time = std::max(stamp.time, reply.recent.unordered_time);
  for (const NameChange& candidate : ListCandidates(replies)) {
    if (candidate.clock <= known_clock) break;
    const size_t holder_count = CountHolders(replies, candidate);
    if (holder_count >= kQuorumSize || candidate.name.empty() ||
        !IsEnabled(SafetyRule::kOnlyChosenStampsShow)) {
      stamp = {stamp.slot, candidate.clock, candidate.time};
      break;
    }
    CountBranch("stamp decided by a read of its entry");
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                        co_await session.reader.Read(GetEntryPrefix(guard_key) + candidate.name, options));
    const Entry& entry = snapshot->value.GetEntry();
    if (entry.change_clock >= candidate.clock)
      co_return ShardStamp{stamp.slot, entry.change_clock, entry.change_time};
    // The tombstone has been dropped, so every replica of that time had it.
    if (holder_count > 0 && entry.change_clock == 0 && snapshot->value.horizon >= candidate.clock) {
      stamp = {stamp.slot, candidate.clock, candidate.time};
      break;
    }
  }
  if (MayOmitChange(replies, std::max(stamp.clock, known_clock))) {
    co_return MakeError(EAGAIN, "no change that one replica lists for the {} is chosen",
                        FormatKey(guard_key));
  }
  co_return stamp;
}

}  // namespace mendfs
