// Verifies that the stamps of a session's changes reach their directories' inodes in time, and otherwise
// stores them. Servers publish nothing while they reach no peer, although clients can still use them.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "base/expiring_map.h"
#include "base/task_group.h"
#include "protocol/shard_summary.h"
#include "register/lease_cache.h"

namespace mendfs {

class Session;

class StampPublisher {
 public:
  explicit StampPublisher(Session& session);

  void Add(FileId directory_id, const ShardStamp& stamp);
  // Stores the stamps of those sets at once whose servers report that they lack both peers.
  Task<> Drain();
  Task<> Run();

 private:
  struct QueuedStamp {
    TimePoint time;
    FileId directory_id = 0;
    ShardStamp stamp;
  };

  // Starts the publication of the stamps that were added until `max_time`.
  void StartPublications(TimePoint max_time);
  // Returns null if the inode's set does not answer.
  Task<SnapshotPointer> ReadInode(const Key& key, bool is_leased);
  Task<> PublishStamps(FileId directory_id, std::vector<ShardStamp> stamps);

  Session& session_;
  std::deque<QueuedStamp> queue_;        // In the order of their times.
  std::set<FileId> running_ids_;         // The directories with a publication.
  ExpiringMap<SnapshotPointer> inodes_;  // The latest results of ReadInode, which cover younger stamps too.
  Signal stamp_added_;
  TaskGroup publications_;
};

}  // namespace mendfs
