// The register values that a client holds, or recently held, under a lease, and the renewals in flight.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/expiring_map.h"
#include "register/read_rule.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// A value that was the register's current one at some time during the read.
struct Snapshot {
  Version version;
  Value value;
  ShardSummary shard;  // For a guard key.
  // The value stays current until this time, unless ClusterClient::handle_recall runs for its key first.
  TimePoint lease_expiry = TimePoint::min();
  std::vector<Key> unlink_commit_keys;            // See AnnounceUnlinkRequest.
  std::vector<uint32_t> unpublished_set_indexes;  // See ReadReply.
};

using SnapshotPointer = std::shared_ptr<const Snapshot>;

// The unpublished sets of a value that a request from `start_time` has returned. `has_version` selects the
// replies with its version.
std::vector<uint32_t> MergeUnpublishedSets(const ClusterClient& cluster, const ReadReplies& replies,
                                           TimePoint start_time,
                                           absl::FunctionRef<bool(const ReadReply&)> has_version);

// The client ends a lease early by a twentieth, which bounds the tolerated clock rate error.
inline Duration SubtractLeaseMargin(Duration duration) { return duration - duration / 20; }

class LeaseCache {
 public:
  struct Lease {
    Key key;
    SnapshotPointer snapshot;
  };

  // A read of one key, whose request also renews `other_leases`. Destruction wakes the reads that share it.
  struct Renewal {
    CompletionSignal finished;
    TimePoint start_time;
    std::vector<Lease> other_leases;
  };

  // Outlives its lease for a while, so that concurrent reads share one renewal.
  struct Item {
    SnapshotPointer snapshot;
    std::weak_ptr<Renewal> renewal;
    TimePoint use_time;
    bool is_directory = false;
    // For a directory's inode: the entry of the subdirectory that was used last, and when that replaced
    // another.
    Key child_key;
    TimePoint child_switch_time = TimePoint::min();
    bool is_child_repeated =
        false;  // It is the only one so far, or has lasted for more than one burst of walks.
  };

  explicit LeaseCache(ClusterClient& cluster) : cluster_(cluster) {}

  const Item* Find(const Key& key) { return items_.Find(key); }
  // Like Find, and keeps a directory's key in the renewals of its set.
  const Item* Use(const Key& key, TimePoint now);
  // Returns null unless the key's lease covers `time` and has not been recalled.
  SnapshotPointer FindValueAt(const Key& key, TimePoint time);
  void Erase(const Key& key) { items_.Erase(key); }
  // Empties the cache. Returns the keys that a replica may still have a lease on.
  std::vector<Key> TakeKeys();

  // Sets the lease expiry and caches the snapshot, if two replies to a request from `start_time` grant a
  // lease.
  void Add(const Key& key, const std::shared_ptr<Snapshot>& snapshot, const ReadReplies& replies,
           TimePoint start_time);
  // Extends those of `leases` that two replies renew at one version and that have not been recalled
  // meanwhile.
  void Extend(std::span<const Lease> leases, const ReadReplies& replies, TimePoint start_time);

  // True if the item is a directory's, its lease is about to end, and no renewal is in flight.
  bool IsRenewalDue(const Item& item, TimePoint now) const;
  // Returns the keys of the path that walks have taken below a directory's key, and counts them as used.
  std::vector<Key> UsePath(const Key& key, TimePoint now);
  // Returns the key's renewal in flight, if the lease that it asks for would cover `now`.
  Renewal* FindRenewal(const Key& key, TimePoint now);
  // The renewal of a directory's key includes the recently used directories of its set whose leases are half
  // over.
  std::shared_ptr<Renewal> StartRenewal(const Key& key, TimePoint now);

 private:
  void RecordChild(const Key& entry_key, TimePoint now);

  ClusterClient& cluster_;
  ExpiringMap<Item> items_;
  // By set index: the latest kMaxRenewalCount keys of directories. Some may have left items_.
  std::map<size_t, std::vector<Key>> directory_keys_;
};

}  // namespace mendfs
