// What a directory's times are computed from: the stamp of the latest chosen change of each shard. See
// journal/directory-stamps.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/value.h"

namespace mendfs {

// The stamp of a chosen change of a name.
struct ShardStamp {
  uint32_t slot = 0;
  Clock clock = 0;  // 0 in replica formats 1 and 2.
  WallTime time = 0;

  bool operator==(const ShardStamp&) const = default;
};

// The latest change of one name on one replica. It need not be chosen.
struct NameChange {
  Clock clock = 0;
  WallTime time = 0;
  std::string name;  // Empty for a change that was stored before replica format 5, which counts as chosen.
  bool is_copied = false;  // From a peer's list, so this replica may never have stored the entry.

  bool operator==(const NameChange&) const = default;
};

// The changes of one shard with the highest clocks, one for each name. The lower ones matter only if the
// higher ones are not chosen. Merging is commutative, associative and idempotent.
struct RecentChanges {
  static constexpr size_t kMaxCount = 4;

  std::vector<NameChange> changes;  // In descending order.
  WallTime unordered_time = 0;      // The highest time of the changes whose clock is 0.

  void Add(NameChange change);
  // For a change that was never chosen.
  void Remove(const NameChange& change);
  void Merge(const RecentChanges& other);
  bool IsValid() const;
  Clock GetLatestClock() const { return changes.empty() ? 0 : changes.front().clock; }

  bool operator==(const RecentChanges&) const = default;
};

struct ShardChanges {
  Key key;  // Of the guard.
  RecentChanges changes;
};

// What one replica knows of the entries under a guard. It is derived from them, not replicated.
struct ShardSummary {
  RecentChanges recent;
  // The entries with the intent of a rename into another directory, which may have committed.
  int64_t outgoing_count = 0;

  bool operator==(const ShardSummary&) const = default;
};

// Whether the entry has the intent of a rename into another directory.
bool IsOutgoing(std::string_view entry_key, const Value& value);

// Returns the state with that slot, or an empty one. REQUIRES: AreValidShardStates(states).
ShardState FindShardState(const std::vector<ShardState>& states, uint32_t slot);
bool AreValidShardStates(const std::vector<ShardState>& states);
// Whether the state was stored before replica format 5.
inline bool IsLegacyState(const ShardState& state) { return state.weight != state.clock; }

// Whether AddStamp would leave `summary` as it is.
bool IncludesStamp(const DirectorySummary& summary, const ShardStamp& stamp);
// The order and the repetition of stamps do not affect the result.
void AddStamp(DirectorySummary& summary, const ShardStamp& stamp);

// The rows of Table::kShards.
std::string EncodeShardRow(const ShardSummary& shard);
ShardSummary DecodeShardRow(std::string_view row);

}  // namespace mendfs
