// What a session has learned about shards from its own accepts and from reads of them. A directory's inode
// gets the same later, so this is what makes the session's own changes show at once.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "base/expiring_map.h"
#include "protocol/shard_summary.h"
#include "register/proposer.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// Whether a shard's weight is QuorumShard::ComputeWeight, or the one that it has once its changes are
// decided.
enum class WeightType : uint8_t { kCurrent, kDecided };

// Two replicas each report both peers as lagging. If they reach no peer, they publish no summary.
bool MayLackServerLinks(const ReplicaSet& set);

// A chosen change of a name in such a set.
struct UnpublishedChange {
  FileId directory_id = 0;
  Slot slot = 0;
  Clock clock = 0;
  uint64_t shard_weight = 0;
};

class ShardCache {
 public:
  // A read of all shards of a directory that have a quorum.
  struct DirectoryRead {
    TimePoint start_time = TimePoint::min();
    bool is_complete = false;
  };

  explicit ShardCache(ClusterClient& cluster) : cluster_(cluster) {}

  // See Proposer::handle_entry_accept.
  void RecordAccept(const Key& entry_key, const Value& value, const AcceptReplies& replies);
  void RecordShardRead(const Key& guard_key, QuorumShard shard, TimePoint start_time);
  void RecordDirectoryRead(FileId directory_id, DirectoryRead read);
  // For the source of a committed rename, which its shard lacks until the rename is settled. Returns false
  // unless the change is known to show in the shard's weight.
  bool RecordSourceChange(const Key& source_key, const NameChange& change);

  // False if the replies to its accept show that the session's change with `clock` shows in the shard's
  // weight.
  bool MayBeOvertaken(const Key& entry_key, Clock clock);
  // Whether the cached shard has RecentChanges::kMaxCount changes above `clock`.
  bool IsOvertaken(const Key& entry_key, Clock clock);
  // Whether the cached shard has a change of the name at or above `clock`.
  bool ListsChange(const Key& entry_key, Clock clock);
  DirectoryRead GetDirectoryRead(FileId directory_id);
  // Replaces the states of `summary` that are behind the cached ones. Returns 0 unless some of those are
  // undecided, and otherwise a value that differs after each of their updates: two undecided states can be
  // equal although a change was chosen in between.
  Clock MergeInto(FileId directory_id, DirectorySummary& summary, WeightType type = WeightType::kCurrent);

  // Optional. Is called if the directory's inode is on another set.
  std::function<void(UnpublishedChange)> handle_unpublished_change;

 private:
  struct Shard {
    QuorumShard latest;
    TimePoint update_time = TimePoint::min();
    Clock update_clock = 0;
    std::optional<Epoch> epoch;    // Of the set at the session's latest accept.
    RecentChanges source_changes;  // Of RecordSourceChange.
    Clock overtaken_clock = 0;     // The session's changes above it are not overtaken.
  };

  struct Directory {
    absl::btree_map<Slot, Shard> shards;
    DirectoryRead read;
    TimePoint update_time;
  };

  Directory& TouchDirectory(FileId directory_id);
  Shard& TouchShard(const Key& key) { return TouchDirectory(GetFileId(key)).shards[GetSlot(key)]; }
  bool IsInOutage(std::string_view inode_key, const Directory& directory) const;
  bool IsExpired(const Shard& shard, bool is_superseded) const;
  void UpdateShard(Shard& shard, QuorumShard update);

  ClusterClient& cluster_;
  ExpiringMap<Directory> directories_;  // By inode key.
};

}  // namespace mendfs
