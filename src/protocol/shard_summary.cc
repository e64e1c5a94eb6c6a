#include "protocol/shard_summary.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/codec.h"

namespace mendfs {
namespace {

// The whole row in replica formats 1 and 2.
struct RowPrefix {
  WallTime unordered_time = 0;
  int64_t reserved = 0;  // The count of subdirectories before replica format 5.
};

struct ShardRow {
  RowPrefix prefix;
  int64_t outgoing_count = 0;
  std::vector<NameChange> changes;
};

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
std::optional<QuorumShard> MergeShardReplies(const ShardReplies& replies) {
  if (kReplicaCount - std::ranges::count(replies, nullptr) < kQuorumSize) return std::nullopt;
  QuorumShard merged;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const ShardSummary* reply = replies[index];
    const ShardSummary* next_reply = replies[(index + 1) % kReplicaCount];
    if (reply == nullptr) continue;
    if (next_reply != nullptr && reply->recent == next_reply->recent)
      return QuorumShard{std::max(*reply, *next_reply), /*is_agreed=*/true};
    merged.summary.recent.Merge(reply->recent);
    merged.summary.outgoing_count = std::max(merged.summary.outgoing_count, reply->outgoing_count);
  }
  return merged;
}

DirectorySummary SummarizeShard(Slot slot, const QuorumShard& shard, Clock read_clock) {
  const RecentChanges& recent = shard.summary.recent;
  const NameChange latest =
      recent.changes.empty() ? NameChange{.time = recent.unordered_time} : recent.changes.front();
  return {.latest_clock = latest.clock,
          .latest_time = latest.time,
          .shards = {{.slot = slot, .weight = shard.ComputeWeight(), .read_clock = read_clock}}};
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
  return Encode(ShardRow{{shard.recent.unordered_time}, shard.outgoing_count, shard.recent.changes});
}

ShardSummary DecodeShardRow(std::string_view row) {
  ShardRow decoded = row.size() == sizeof(RowPrefix) ? ShardRow{DecodeTrusted<RowPrefix>(row)}
                                                     : DecodeTrusted<ShardRow>(row);
  return {{std::move(decoded.changes), decoded.prefix.unordered_time}, decoded.outgoing_count};
}

}  // namespace mendfs
