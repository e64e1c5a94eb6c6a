// What a directory's times and link count are computed from. See journal/directory-times.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/value.h"

namespace mendfs {

// The latest change of one name.
struct NameChange {
  Clock clock = 0;
  WallTime time = 0;
  uint32_t name_hash = 0;
  uint16_t shard_slot = 0;

  auto operator<=>(const NameChange&) const = default;
};

// REQUIRES: IsValidKey(entry_key).
NameChange MakeNameChange(std::string_view entry_key, Clock clock, WallTime time);

// The changes with the highest clocks, one for each name. The latest change alone would hide one that
// completes later with a lower clock. Merging is commutative, associative and idempotent.
struct RecentChanges {
  static constexpr size_t kMaxCountPerShard = 8;
  static constexpr size_t kMaxCount = 128;

  std::vector<NameChange> changes;  // In descending order.
  WallTime unordered_time = 0;      // The highest time of the changes whose clock is 0.

  void Add(const NameChange& change);
  // For a change that was never chosen.
  void Remove(const NameChange& change) { std::erase(changes, change); }
  void Merge(const RecentChanges& other);
  bool IsValid() const;

  Clock GetLatestClock() const { return changes.empty() ? 0 : changes.front().clock; }
  // The time of the latest change, plus ComputeOffset(0).
  WallTime ComputeTime() const;
  // A hash of all changes and of `salt`, below kMaxTimeOffset.
  WallTime ComputeOffset(Clock salt) const;

  auto operator<=>(const RecentChanges&) const = default;
};

// Below the duration of a change, so that the times of consecutive changes keep their order.
inline constexpr WallTime kMaxTimeOffset = 65536;

// Saturates. REQUIRES: offset >= 0.
WallTime AddTimeOffset(WallTime time, WallTime offset);

// What one replica knows of the entries under a guard. It is derived from them, not replicated.
struct ShardSummary {
  RecentChanges recent;
  int64_t subdirectory_count = 0;
  // The entries with the intent of a rename into another directory, which may have committed.
  int64_t outgoing_count = 0;

  auto operator<=>(const ShardSummary&) const = default;
};

// The rows of Table::kShards.
std::string EncodeShardRow(const ShardSummary& shard);
ShardSummary DecodeShardRow(std::string_view row);

}  // namespace mendfs
