// Sends the latest stamps of this replica's changed shards to the sets of their directories' inodes.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/directory/latest_stamp.h"
#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

class SummaryPublisher {
 public:
  SummaryPublisher(HealContext& context, const PeerMonitor& monitor);

  // Never returns. Each replica that stored a change publishes it, so the loss of one delays nothing.
  Task<> Run();
  // See GetPublicationAgeRequest.
  uint32_t GetPublicationAge(size_t set_index) const;

 private:
  struct ChangedShard {
    Key guard_key;
    ShardReplies replies;
    Clock own_clock = 0;  // Of the latest change in this replica's list.
  };

  // One pass over the marked shards.
  struct Pass {
    TimePoint start_time;
    // By destination set: the sends that have not succeeded, and the shards that the pass has skipped.
    std::map<size_t, size_t> unpublished_counts;
    bool is_scan_complete = false;
  };
  using PassPointer = std::shared_ptr<Pass>;

  bool HasVotingPeer() const;
  size_t GetDestination(const Key& key) const;
  Task<> RunPass();
  bool CanPublish(const Key& guard_key, Pass& pass);
  Task<> CountAbandonedRenames(Pass& pass);
  Task<bool> PublishBatch(std::vector<Key> keys, PassPointer pass);
  Task<Result<>> AddUpdate(const ChangedShard& shard, PublishSummariesRequest& request);
  Task<> Send(size_t set_index, std::vector<ChangedShard> shards, PassPointer pass);
  void AdvancePublicationTime(size_t set_index, const Pass& pass);

  HealContext& context_;
  const PeerMonitor& monitor_;
  Replica& replica_;
  ChangedShards& marks_;
  // Both by destination set.
  std::map<size_t, std::set<Key>> pending_keys_;
  std::map<size_t, TimePoint> publication_times_;  // The start of the latest pass that has omitted nothing.
  TaskScope sends_;
};

}  // namespace mendfs
