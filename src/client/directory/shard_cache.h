// The stamps of chosen changes that a session has learned from its own accepts and from reads of shards. A
// directory's inode gets them later, so this is what makes the session's own changes show at once.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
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
  // For a change that this session has made.
  void RecordOwnStamp(FileId directory_id, const ShardStamp& stamp);
  void RecordStamp(FileId directory_id, const ShardStamp& stamp);
  std::vector<ShardStamp> ListStamps(FileId directory_id);
  // Adds the stamps of ListStamps.
  void MergeInto(FileId directory_id, DirectorySummary& summary);

  // For a change of the entry whose accept replies do not tell what its readers have seen.
  void AssumeObserved(const Key& entry_key);
  // False if nobody has seen a stamp above `clock` and then missed the session's latest accept of the entry.
  bool MayBeObserved(const Key& entry_key, Clock clock);

  // The start of the latest read of all shards that had a quorum.
  void RecordReadTime(FileId directory_id, TimePoint start_time);
  TimePoint GetReadTime(FileId directory_id);

  // Optional. Is called if RecordOwnStamp has raised the shard's stamp.
  std::function<void(FileId directory_id, const ShardStamp& stamp)> handle_own_stamp;

 private:
  struct Shard {
    ShardStamp stamp;
    Epoch epoch = 0;           // Of the set when `stamp` was recorded.
    Clock observed_clock = 0;  // The highest AcceptReply::observed_clock.
  };

  struct Directory {
    absl::btree_map<Slot, Shard> shards;
    TimePoint read_time = TimePoint::min();
    TimePoint update_time;
  };

  Directory& TouchDirectory(FileId directory_id);
  Shard& TouchShard(const Key& key) { return TouchDirectory(GetFileId(key)).shards[GetSlot(key)]; }
  bool IsInOutage(std::string_view inode_key, const Directory& directory) const;
  // Returns false if the shard already has that stamp or a later one.
  bool RaiseStamp(FileId directory_id, const ShardStamp& stamp);

  ClusterClient& cluster_;
  ExpiringMap<Directory> directories_;  // By inode key.
};

}  // namespace mendfs
