// What a directory's times are computed from. See journal/directory-times.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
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

// Whether the entry has the intent of a rename into another directory.
bool IsOutgoing(std::string_view entry_key, const Value& value);
// The clock of the entry's latest change, or of the one that its outgoing rename will make.
Clock GetStampClock(std::string_view entry_key, const Value& value);

// The changes of one shard with the highest clocks, one for each name. The latest change alone would hide one
// that completes later with a lower clock. Merging is commutative, associative and idempotent.
struct RecentChanges {
  static constexpr size_t kMaxCount = 8;

  std::vector<NameChange> changes;  // In descending order.
  WallTime unordered_time = 0;      // The highest time of the changes whose clock is 0.

  void Add(const NameChange& change);
  // For a change that was never chosen.
  void Remove(const NameChange& change) { std::erase(changes, change); }
  void Merge(const RecentChanges& other);
  bool IsValid() const;
  // Whether merging `other` would leave the changes as they are.
  bool Includes(const RecentChanges& other) const;

  // Whether the list is full of changes above `clock`, so that a change with that clock would not enter it.
  bool Overtakes(Clock clock) const { return changes.size() == kMaxCount && changes.back().clock > clock; }
  // The sum of the clocks, which rises whenever Add or Merge changes the list.
  uint64_t ComputeWeight() const;

  auto operator<=>(const RecentChanges&) const = default;
};

// What one replica knows of the entries under a guard. It is derived from them, not replicated.
struct ShardSummary {
  RecentChanges recent;
  // The entries with the intent of a rename into another directory, which may have committed.
  int64_t outgoing_count = 0;

  // Equal for two replicas that agree.
  uint64_t ComputeFingerprint() const {
    return recent.ComputeWeight() + (static_cast<uint64_t>(outgoing_count) << 32U);
  }

  auto operator<=>(const ShardSummary&) const = default;
};

// The summary of a shard according to at least two of its replicas.
struct QuorumShard {
  ShardSummary summary;
  // Two replicas have exactly these changes. Otherwise some may be unchosen.
  bool is_agreed = false;

  // The weight of the changes, lowered while a change is undecided. Its decision then changes the result even
  // if the list had the change before, or never gets it.
  uint64_t ComputeWeight() const;
};

// By replica index; null for a replica that has not answered.
using ShardReplies = std::array<const ShardSummary*, kReplicaCount>;
// Returns element `index` of each replica's list.
ShardReplies SelectShard(const std::array<std::optional<std::vector<ShardSummary>>, kReplicaCount>& lists,
                         size_t index);
// By replica index: ReplyHeader::lagging_peer_mask.
using LaggingPeerMasks = std::array<uint8_t, kReplicaCount>;
// Returns nothing for fewer than two replies.
std::optional<QuorumShard> MergeShardReplies(const ShardReplies& replies);

// The value of ShardState::outdated_mark with which clients read the shard.
inline constexpr uint32_t kOutdatedShardMark = UINT32_MAX;

// Returns the summary of a directory that consists of this one shard.
DirectorySummary SummarizeShard(Slot slot, const QuorumShard& shard, Clock read_clock = 0);

// Of two states of one shard, the higher in this order is kept.
enum class ShardOrder : uint8_t { kByReadClock, kByWeight };
// Adds the shards and the latest change of `other`. On a tie `summary` keeps its state.
void MergeSummary(DirectorySummary& summary, const DirectorySummary& other, ShardOrder order);
bool AreValidShardStates(const std::vector<ShardState>& states);

// The rows of Table::kShards.
std::string EncodeShardRow(const ShardSummary& shard);
ShardSummary DecodeShardRow(std::string_view row);

}  // namespace mendfs
