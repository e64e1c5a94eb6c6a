// The stamps of chosen changes that a session has learned from its own accepts and from reads of shards. A
// directory's inode gets them later, so this is what makes the session's own changes show at once.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/expiring_map.h"
#include "protocol/shard_summary.h"
#include "register/proposer.h"
#include "rpc/cluster_client.h"

namespace mendfs {

class ShardCache {
 public:
  explicit ShardCache(ClusterClient& cluster) : cluster_(cluster) {}

  // See Proposer::handle_entry_accept.
  void RecordAccept(const Key& entry_key, const Value& value, const AcceptReplies& replies);
  void RecordStamp(FileId directory_id, const ShardStamp& stamp);
  std::vector<ShardStamp> ListStamps(FileId directory_id);
  // Adds the stamps of ListStamps.
  void MergeInto(FileId directory_id, DirectorySummary& summary);

  // For a change of the entry whose accept replies do not tell what its readers have seen.
  void AssumeObserved(const Key& entry_key);
  // False if nobody has seen a stamp above `clock` and then missed the session's latest accept of the entry.
  bool MayBeObserved(const Key& entry_key, Clock clock);

  // The start of the latest attempt to read the shard.
  void RecordReadTime(const Key& guard_key, TimePoint start_time);
  TimePoint GetReadTime(const Key& guard_key);

 private:
  struct Shard {
    ShardStamp stamp;
    Epoch epoch = 0;           // Of the set when `stamp` was recorded.
    Clock observed_clock = 0;  // The highest AcceptReply::observed_clock.
    TimePoint read_time = TimePoint::min();
  };

  struct Directory {
    absl::btree_map<Slot, Shard> shards;
    TimePoint update_time;
  };

  Directory& TouchDirectory(FileId directory_id);
  Shard& TouchShard(const Key& key) { return TouchDirectory(GetFileId(key)).shards[GetSlot(key)]; }
  bool IsInOutage(std::string_view inode_key, const Directory& directory) const;

  ClusterClient& cluster_;
  ExpiringMap<Directory> directories_;  // By inode key.
};

}  // namespace mendfs
