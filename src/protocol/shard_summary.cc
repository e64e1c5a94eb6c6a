#include "protocol/shard_summary.h"

#include <algorithm>
#include <array>
#include <functional>
#include <limits>

#include "base/codec.h"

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

}  // namespace

NameChange MakeNameChange(std::string_view entry_key, Clock clock, WallTime time) {
  return {clock, time, static_cast<uint32_t>(HashBytes(GetName(entry_key)) >> 32U), GetSlot(entry_key)};
}

void RecentChanges::Add(const NameChange& change) {
  if (change.clock == 0) {
    unordered_time = std::max(unordered_time, change.time);
    return;
  }
  if (changes.size() == kMaxCount && change <= changes.back()) return;
  size_t shard_count = 0;
  auto replaced = changes.end();
  for (auto other = changes.begin(); other != changes.end() && replaced == changes.end(); ++other) {
    if (other->shard_slot == change.shard_slot &&
        (other->name_hash == change.name_hash || ++shard_count == kMaxCountPerShard))
      replaced = other;
  }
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

bool RecentChanges::IsValid() const {
  return changes.size() <= kMaxCount &&
         std::ranges::adjacent_find(changes, std::less_equal()) == changes.end() &&
         GetLatestClock() <= kMaxClock;
}

WallTime RecentChanges::ComputeOffset(Clock salt) const {
  std::array<Clock, kMaxCount + 1> clocks{salt};
  std::ranges::transform(changes, clocks.begin() + 1, &NameChange::clock);
  const std::string_view bytes(reinterpret_cast<const char*>(clocks.data()),
                               (changes.size() + 1) * sizeof(Clock));
  return static_cast<WallTime>(HashBytes(bytes) % kMaxTimeOffset);
}

WallTime RecentChanges::ComputeTime() const {
  return changes.empty() ? unordered_time : AddTimeOffset(changes.front().time, ComputeOffset(0));
}

WallTime AddTimeOffset(WallTime time, WallTime offset) {
  return std::min(time, std::numeric_limits<WallTime>::max() - offset) + offset;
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
