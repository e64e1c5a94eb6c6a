#include "protocol/shard_summary.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/codec.h"
#include "cluster/cluster_map.h"

namespace mendfs {
namespace {

// The whole row in replica formats 1 and 2.
struct RowPrefix {
  WallTime unordered_time = 0;
  int64_t subdirectory_count = 0;
};

struct ShardRow {
  RowPrefix prefix;
  int64_t outgoing_count = 0;
  std::vector<NameChange> changes;
};

// Keeps the reply of each replica that has all older changes of a quorum, because another one has none that
// it lacks.
ShardReplies SelectCurrentReplies(const ShardReplies& replies, const LaggingPeerMasks& masks) {
  ShardReplies current{};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    for (const size_t peer_index : GetPeerServerIndexes(index)) {
      if (replies[peer_index] != nullptr && (masks[peer_index] & (1U << index)) == 0)
        current[index] = replies[index];
    }
  }
  return current;
}

// Current replicas differ only in recent changes.
std::optional<int64_t> ChooseSubdirectoryCount(const ShardReplies& replies, const ShardReplies& current) {
  if (std::ranges::all_of(replies, [](const ShardSummary* reply) {
        return reply == nullptr || reply->subdirectory_count == 0;
      }))
    return 0;
  const ShardSummary* latest = nullptr;
  for (const ShardSummary* reply : current) {
    if (reply != nullptr && (latest == nullptr || *reply > *latest)) latest = reply;
  }
  const auto contradicts_latest = [&](const ShardSummary* reply) {
    return reply != nullptr && reply->recent == latest->recent &&
           reply->subdirectory_count != latest->subdirectory_count;
  };
  if (latest == nullptr || std::ranges::any_of(current, contradicts_latest)) return std::nullopt;
  // A recent change may be on a lagging replica and on the one that has not replied. The list of `latest`
  // does not prove that it has the entry, because a replica adopts the list of its peers.
  const bool lacks_reply = std::ranges::count(replies, nullptr) > 0;
  const auto has_other_subdirectory_change = [&](const ShardSummary* reply) {
    return reply != nullptr && reply->subdirectory_count != latest->subdirectory_count &&
           (!latest->recent.Includes(reply->recent) ||
            (lacks_reply && std::ranges::count(current, reply) == 0));
  };
  if (std::ranges::any_of(replies, has_other_subdirectory_change)) return std::nullopt;
  return latest->subdirectory_count;
}

}  // namespace

NameChange MakeNameChange(std::string_view entry_key, Clock clock, WallTime time) {
  return {clock, time, static_cast<uint32_t>(HashBytes(GetName(entry_key)) >> 32U), GetSlot(entry_key)};
}

bool IsOutgoing(std::string_view entry_key, const Value& value) {
  return value.intent && GetFileId(value.intent->commit_key) != GetFileId(entry_key);
}

Clock GetStampClock(std::string_view entry_key, const Value& value) {
  return value.intent && IsOutgoing(entry_key, value) ? value.intent->id.clock
                                                      : value.GetEntry().change_clock;
}

void RecentChanges::Add(const NameChange& change) {
  if (change.clock == 0) {
    unordered_time = std::max(unordered_time, change.time);
    return;
  }
  if (changes.size() == kMaxCount && change <= changes.back()) return;
  const auto replaced = std::ranges::find(changes, change.name_hash, &NameChange::name_hash);
  if (replaced != changes.end()) {
    if (change <= *replaced) return;
    changes.erase(replaced);
  } else if (changes.size() == kMaxCount) {
    changes.pop_back();
  }
  changes.insert(std::ranges::upper_bound(changes, change, std::greater()), change);
}

void RecentChanges::Merge(const RecentChanges& other) {
  unordered_time = std::max(unordered_time, other.unordered_time);
  if (changes.empty()) changes = other.changes;
  if (changes == other.changes) return;
  for (const NameChange& change : other.changes) Add(change);
}

bool RecentChanges::Includes(const RecentChanges& other) const {
  return std::ranges::all_of(other.changes, [this](const NameChange& change) {
    const auto own = std::ranges::find(changes, change.name_hash, &NameChange::name_hash);
    return own != changes.end() ? *own >= change : changes.size() == kMaxCount && changes.back() > change;
  });
}

bool RecentChanges::IsValid() const {
  return changes.size() <= kMaxCount &&
         std::ranges::adjacent_find(changes, std::less_equal()) == changes.end() &&
         (changes.empty() || changes.front().clock <= kMaxClock);
}

uint64_t RecentChanges::ComputeWeight() const {
  uint64_t weight = 0;
  for (const NameChange& change : changes) weight += std::min(change.clock, UINT64_MAX - weight);
  return weight;
}

uint64_t QuorumShard::ComputeWeight() const {
  uint64_t undecided_count = is_agreed ? 0 : 1;
  // A list with room takes the source of a rename, whatever its clock.
  if (summary.recent.changes.size() == RecentChanges::kMaxCount) undecided_count += summary.outgoing_count;
  const uint64_t weight = summary.recent.ComputeWeight();
  return weight - std::min(weight, undecided_count);
}

ShardReplies SelectShard(const std::array<std::optional<std::vector<ShardSummary>>, kReplicaCount>& lists,
                         size_t index) {
  ShardReplies replies{};
  std::ranges::transform(lists, replies.begin(), [index](const auto& list) {
    return list && index < list->size() ? &(*list)[index] : nullptr;
  });
  return replies;
}

// Every acknowledged change is in one of two replies.
std::optional<QuorumShard> MergeShardReplies(const ShardReplies& replies, const LaggingPeerMasks& masks) {
  if (kReplicaCount - std::ranges::count(replies, nullptr) < kQuorumSize) return std::nullopt;
  const ShardReplies current = SelectCurrentReplies(replies, masks);
  QuorumShard merged;
  for (size_t index = 0; index < kReplicaCount && !merged.is_agreed; ++index) {
    const size_t next_index = (index + 1) % kReplicaCount;
    const ShardSummary* first = replies[index];
    const ShardSummary* second = replies[next_index];
    if (first == nullptr || second == nullptr || first->recent != second->recent ||
        first->subdirectory_count != second->subdirectory_count)
      continue;
    merged = {std::max(*first, *second), /*is_agreed=*/true};
    // Two replicas that have each missed another change may agree too.
    if (current[index] != nullptr || current[next_index] != nullptr || first->subdirectory_count == 0)
      return merged;
  }
  for (const ShardSummary* reply : replies) {
    if (reply == nullptr || merged.is_agreed) continue;
    merged.summary.recent.Merge(reply->recent);
    merged.summary.outgoing_count = std::max(merged.summary.outgoing_count, reply->outgoing_count);
  }
  std::optional<int64_t> count = ChooseSubdirectoryCount(replies, current);
  if (merged.is_agreed && count != merged.summary.subdirectory_count) count.reset();
  merged.summary.subdirectory_count = count.value_or(0);
  merged.is_count_known = count.has_value();
  return merged;
}

DirectorySummary SummarizeShard(Slot slot, const QuorumShard& shard, Clock read_clock) {
  const RecentChanges& recent = shard.summary.recent;
  const NameChange latest =
      recent.changes.empty() ? NameChange{.time = recent.unordered_time} : recent.changes.front();
  const uint32_t subdirectory_count =
      shard.is_count_known
          ? static_cast<uint32_t>(std::clamp<int64_t>(shard.summary.subdirectory_count, 0, UINT32_MAX))
          : kUnknownSubdirectoryCount;
  return {.latest_clock = latest.clock,
          .latest_time = latest.time,
          .shards = {{slot, subdirectory_count, shard.ComputeWeight(), read_clock}}};
}

void MergeSummary(DirectorySummary& summary, const DirectorySummary& other, ShardOrder order) {
  if (std::tie(other.latest_clock, other.latest_time) > std::tie(summary.latest_clock, summary.latest_time)) {
    summary.latest_clock = other.latest_clock;
    summary.latest_time = other.latest_time;
  }
  for (const ShardState& state : other.shards) {
    const auto position = std::ranges::lower_bound(summary.shards, state.slot, {}, &ShardState::slot);
    if (position == summary.shards.end() || position->slot != state.slot) {
      summary.shards.insert(position, state);
    } else if (order == ShardOrder::kByWeight ? state.weight > position->weight
                                              : state.read_clock > position->read_clock) {
      *position = state;
    }
  }
}

bool AreValidShardStates(const std::vector<ShardState>& states) {
  return states.size() <= kMaxShardCount &&
         std::ranges::adjacent_find(states, std::greater_equal(), &ShardState::slot) == states.end();
}

std::string EncodeShardRow(const ShardSummary& shard) {
  return Encode(ShardRow{
      {shard.recent.unordered_time, shard.subdirectory_count}, shard.outgoing_count, shard.recent.changes});
}

ShardSummary DecodeShardRow(std::string_view row) {
  ShardRow decoded = row.size() == sizeof(RowPrefix) ? ShardRow{DecodeTrusted<RowPrefix>(row)}
                                                     : DecodeTrusted<ShardRow>(row);
  return {{std::move(decoded.changes), decoded.prefix.unordered_time},
          decoded.prefix.subdirectory_count,
          decoded.outgoing_count};
}

}  // namespace mendfs
