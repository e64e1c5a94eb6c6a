#include "protocol/shard_summary.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/codec.h"

namespace mendfs {
namespace {

constexpr int64_t kNamedChangesLayout = INT64_MIN;

// The whole row in replica formats 1 and 2.
struct RowPrefix {
  WallTime unordered_time = 0;
  int64_t layout = kNamedChangesLayout;  // The count of subdirectories before replica format 5.
};

// In replica formats 3 and 4.
struct HashedChange {
  Clock clock = 0;
  WallTime time = 0;
  uint32_t name_hash = 0;
  uint16_t slot = 0;
};

template <typename Change>
struct ShardRow {
  RowPrefix prefix;
  int64_t outgoing_count = 0;
  std::vector<Change> changes;
};

// Of two copies of a change, the one that a replica has stored itself is higher.
auto GetChangeRank(const NameChange& change) {
  return std::tuple(change.clock, change.time, std::string_view(change.name), !change.is_copied);
}

bool IsLatestStamp(const DirectorySummary& summary, const ShardStamp& stamp) {
  return std::tie(stamp.clock, stamp.time) > std::tie(summary.latest_clock, summary.latest_time);
}

// A legacy state without a clock has the changes up to the summary's latest one.
Clock GetStateClock(const DirectorySummary& summary, const ShardState& state) {
  return IsLegacyState(state) && state.clock == 0 ? summary.latest_clock : state.clock;
}

}  // namespace

void RecentChanges::Add(NameChange change) {
  if (change.clock == 0) {
    unordered_time = std::max(unordered_time, change.time);
    return;
  }
  if (const auto replaced = std::ranges::find(changes, change.name, &NameChange::name);
      replaced != changes.end()) {
    if (GetChangeRank(change) <= GetChangeRank(*replaced)) return;
    changes.erase(replaced);
  }
  const auto position =
      std::ranges::upper_bound(changes, GetChangeRank(change), std::greater(), GetChangeRank);
  changes.insert(position, std::move(change));
  if (changes.size() > kMaxCount) changes.pop_back();
}

void RecentChanges::Remove(const NameChange& change) {
  std::erase_if(changes, [&](const NameChange& own) {
    return own.clock == change.clock && (own.name.empty() || own.name == change.name);
  });
}

void RecentChanges::Merge(const RecentChanges& other) {
  unordered_time = std::max(unordered_time, other.unordered_time);
  for (const NameChange& change : other.changes) Add(change);
}

bool RecentChanges::IsValid() const {
  const auto has_valid_name = [](const NameChange& change) { return change.name.size() <= kMaxNameBytes; };
  return changes.size() <= kMaxCount && GetLatestClock() <= kMaxClock &&
         std::ranges::adjacent_find(changes, std::less_equal(), GetChangeRank) == changes.end() &&
         std::ranges::all_of(changes, has_valid_name);
}

bool IsOutgoing(std::string_view entry_key, const Value& value) {
  return value.intent && GetFileId(value.intent->commit_key) != GetFileId(entry_key);
}

ShardState FindShardState(const std::vector<ShardState>& states, uint32_t slot) {
  const auto state = std::ranges::lower_bound(states, slot, {}, &ShardState::slot);
  return state != states.end() && state->slot == slot ? *state : ShardState{slot};
}

bool AreValidShardStates(const std::vector<ShardState>& states) {
  return states.size() <= kMaxShardCount &&
         std::ranges::adjacent_find(states, std::greater_equal(), &ShardState::slot) == states.end();
}

bool IncludesStamp(const DirectorySummary& summary, const ShardStamp& stamp) {
  return !IsLatestStamp(summary, stamp) &&
         stamp.clock <= GetStateClock(summary, FindShardState(summary.shards, stamp.slot));
}

void AddStamp(DirectorySummary& summary, const ShardStamp& stamp) {
  std::vector<ShardState>& states = summary.shards;
  if (IsLatestStamp(summary, stamp)) {
    for (ShardState& state : states) state.clock = GetStateClock(summary, state);
    summary.latest_clock = stamp.clock;
    summary.latest_time = stamp.time;
  }
  if (IncludesStamp(summary, stamp)) return;
  auto state = std::ranges::lower_bound(states, stamp.slot, {}, &ShardState::slot);
  if (state == states.end() || state->slot != stamp.slot) state = states.emplace(state);
  *state = {.slot = stamp.slot, .weight = stamp.clock, .clock = stamp.clock};
}

std::string EncodeShardRow(const ShardSummary& shard) {
  return Encode(
      ShardRow<NameChange>{{shard.recent.unordered_time}, shard.outgoing_count, shard.recent.changes});
}

ShardSummary DecodeShardRow(std::string_view row) {
  const auto prefix = DecodeTrusted<RowPrefix>(row.substr(0, sizeof(RowPrefix)));
  ShardSummary shard{{.unordered_time = prefix.unordered_time}};
  if (prefix.layout == kNamedChangesLayout) {
    auto decoded = DecodeTrusted<ShardRow<NameChange>>(row);
    shard.recent.changes = std::move(decoded.changes);
    shard.outgoing_count = decoded.outgoing_count;
  } else if (row.size() > sizeof(RowPrefix)) {
    const auto decoded = DecodeTrusted<ShardRow<HashedChange>>(row);
    for (const HashedChange& change : decoded.changes) shard.recent.Add({change.clock, change.time});
    shard.outgoing_count = decoded.outgoing_count;
  }
  return shard;
}

}  // namespace mendfs
