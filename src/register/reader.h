// Linearizable reads of registers, from the replicas or under a lease.
#pragma once

#include <array>
#include <functional>
#include <span>

#include "base/task.h"
#include "register/lease_cache.h"
#include "register/proposer.h"
#include "rpc/cluster_client.h"

namespace mendfs {

struct ReadOptions {
  // Asks for a lease. The more often this client reads the key, the more recently it may have changed.
  bool is_cacheable = false;
  // Counts a first read as a repeated one.
  bool expects_reuse = false;
  // If the key is unused, the read doubles as the prepare round of the next update.
  bool prepares_if_unused = false;
  // Asks the replicas even if the value is held under a lease.
  bool renews_lease = false;
  // Fails at once if the set is known to have no quorum.
  bool is_optional = false;
  // Fails with EAGAIN instead of repairing the register.
  bool only_polls = false;
  // For an entry. Is set if the same round has read the inode of the file that the result links to.
  SnapshotPointer* linked_inode = nullptr;
};

class Reader {
 public:
  // It has the SetBinding of `proposer`. A bound reader takes no lease.
  Reader(ClusterClient& cluster, Proposer& proposer);

  // Repairs the register if its replicas keep disagreeing. Fails with EROFS without a quorum.
  Task<Result<SnapshotPointer>> Read(const Key& key, ReadOptions options = {});

  // Returns null unless the key is held under a lease.
  SnapshotPointer FindLeasedValue(const Key& key);
  // Does not wait for the replicas.
  void ReleaseLease(const Key& key);
  // The same for a lease of Proposer::write_leases, which an own change ends by itself.
  void ReleaseWriteLease(const Key& key);
  Task<> ReleaseLeases();
  // Makes every read ask a quorum, for a client whose clock can stop. REQUIRES: no read has started.
  void DisableLeases() { uses_leases_ = false; }
  bool UsesLeases() const { return uses_leases_; }

  // Optional, for a cache above this one. See ClusterClient::handle_recall.
  std::function<TimePoint(const Key& key)> handle_recall;

 private:
  static constexpr size_t kBucketCount = 2048;

  // Approximate state for all keys with the same hash.
  struct Bucket {
    uint64_t recall_number = 0;  // recall_count_ after the latest recall.
    uint16_t last_read_hash = 0;
    uint16_t repeat_count = 0;  // Consecutive reads of that key after the first, since the last recall.
  };

  TimePoint HandleRecall(const Key& key);
  void SendReleases(const Key& key);
  Bucket& GetBucket(uint64_t key_hash) { return buckets_[key_hash % kBucketCount]; }
  LeaseCondition ChooseLeaseCondition(uint64_t key_hash, bool expects_reuse);
  ReadRequest MakeRequest(const Key& key, uint64_t key_hash, ReadOptions options);
  Task<> RenewInBackground(Key key);
  Task<Result<SnapshotPointer>> RenewLease(const Key& key, ReadOptions options);
  Task<Result<SnapshotPointer>> ReadReplicas(const Key& key, ReadOptions options,
                                             std::span<const LeaseCache::Lease> other_leases = {});
  // Returns null unless two of the replies to a request from `start_time` have both the version of `entry`
  // and one version of its inode. `recall_count` is that of the same time.
  SnapshotPointer FindLinkedInode(const Snapshot& entry, const ReadReplies& replies, TimePoint start_time,
                                  uint64_t recall_count);
  Task<Result<SnapshotPointer>> RepairAndPoll(const Key& key);
  Task<Result<SnapshotPointer>> ReadByRepair(const Key& key);

  ClusterClient& cluster_;
  Proposer& proposer_;
  bool uses_leases_ = true;
  LeaseCache leases_;
  uint64_t recall_count_ = 0;
  std::array<Bucket, kBucketCount> buckets_{};
  TaskScope background_renewals_;
};

}  // namespace mendfs
