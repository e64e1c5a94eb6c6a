// A replica's registers. Storing a record also updates, in the same disk write, everything derived from it:
// the pending marks of both peers, the work tables and the shard summary. See DeferredKeys for the fast path.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bitset>
#include <cstddef>
#include <optional>

#include "base/expiring_map.h"
#include "cluster/timing.h"
#include "protocol/messages.h"
#include "replica/audit_table.h"
#include "replica/deferred_keys.h"
#include "replica/identity.h"
#include "replica/tombstone_queue.h"
#include "storage/store.h"

namespace mendfs {

// What the replica needs to know about a value, without decoding it again.
struct ValueTraits {
  bool is_tombstone = true;
  bool is_unsettled = false;
  bool is_orphan = false;
  bool has_intent = false;
  bool has_locks = false;
  bool is_directory = false;  // The inode of a directory, or an entry that links to one.
  uint64_t file_bytes = 0;
  uint64_t map_generation = 0;
  WallTime entry_time = 0;
};

// By replica index.
using ReplicaMask = std::bitset<kReplicaCount>;

// The in-memory state of a recently used key. A reference to it must not be kept across a suspension.
struct KeyState {
  Version version;
  ValueTraits traits;
  ReplicaMask pending_peers;  // The peers that are not known to hold `version`.
  bool is_deferred = false;   // DeferredKeys lists the key, which has no pending or unsettled row.
  Ballot promise;             // No lower ballot is accepted.
  TimePoint promise_time = TimePoint::min();
  TimePoint change_time = TimePoint::min();
  LogPosition position = 0;  // At which `version` is durable.
  // Each local version from this one on was replaced by an accept that named it as its chosen predecessor.
  Version chain_start;
  std::string cached_value;  // Set if a small value was read from the store, where it may be cold.

  // This replica and a peer hold the version, or a peer has proved it chosen.
  bool IsChosen() const { return version.HasRecord() && pending_peers.count() < kReplicaCount - 1; }
};

// The value of a row in Table::kUnsettled.
struct UnsettledRow {
  uint64_t boot_id = 0;
  int64_t start_nanoseconds = 0;  // Monotonic time within that boot.
  bool is_orphan = false;
};

class RecordTable {
 public:
  RecordTable(Scheduler& scheduler, Store& store, Identity& identity, const Timing& timing);

  KeyState& LoadState(const Key& key);
  // Skips the processor's cache misses in the next LoadState of each key.
  void WarmStates(const auto& keys) const { states_.Prefetch(keys); }
  Record LoadRecord(const Key& key);
  ShardSummary LoadShard(const Key& guard_key);
  // `version` must have been this replica's own at some time.
  bool IsKnownChosen(const Key& key, const Version& version);
  Table GetPendingTable(size_t peer_index) const;
  PeerBacklog GetBacklog(size_t peer_index) const;
  uint64_t GetUnsettledCount() const;
  uint64_t GetTombstoneCount() const;
  // The accepts that have made a file an orphan since the replica was opened.
  uint64_t GetCreatedOrphanCount() const { return created_orphan_count_; }
  AuditTable& GetAudits() { return audits_; }
  DeferredKeys& GetDeferredKeys() { return deferred_keys_; }
  // Keeps LoadState and LoadRecord from waiting for the index. Skips the keys that are in recent use.
  Task<PrefetchHandle> Prefetch(std::vector<Key> keys);

  // REQUIRES: the acceptor's rules admit the request, and `value` is its decoded value.
  void StoreAccepted(const AcceptRequest& request, const Value& value, KeyState& state);
  // Installs a chosen record that `holders` hold, unless the local one is as high. Returns true if it did.
  // With `has_blobs`, the caller stores the missing blobs of the value before it suspends.
  bool StoreLearned(const Key& key, const Record& record, const Value& value, ReplicaMask holders,
                    bool has_blobs = false);
  // Records that the peer durably holds each version. Returns the local versions.
  std::vector<Version> ClearPendingMarks(std::span<const DigestItem> items, size_t peer_index);
  // Keeps a sweep over cold keys from filling the processor's cache with their states.
  void ForgetStates(std::span<const DigestItem> items);
  // Writes the rows that the keys of the batch still need, and removes the batch.
  void RetireDeferredBatch(DeferredKeys::BatchIndex batch_index);
  void UpdateShard(const Key& guard_key, ShardSummary change);
  // The next three take rows of Table::kTombstones.
  bool IsOldEnoughToDrop(const Row& row);
  // Keeps DropTombstones from waiting for the index.
  Task<PrefetchHandle> PrefetchTombstones(std::span<const Row> rows);
  // REQUIRES: IsOldEnoughToDrop and Identity::AreAllVoting.
  void DropTombstones(const Row& row);
  // Refuses every ballot that an earlier boot or incarnation of this replica may have promised.
  void RaiseFloorToClock();
  // Forgets unused keys, but not a promise within its lifetime.
  void EvictStates(size_t max_visit_count);

 private:
  // What the deferred keys would add to the tables.
  struct DeferredTotals {
    std::array<PeerBacklog, kReplicaCount> backlogs;
    uint64_t unsettled_count = 0;
    uint64_t tombstone_count = 0;
  };

  void StoreRecord(const Key& key, KeyState& state, const Record& record, const Value& value,
                   ReplicaMask pending_peers);
  // Returns the blobs that `value` deletes, or none if that is not cheap to tell.
  std::vector<BlobId> ListDeletedBlobs(const Key& key, const KeyState& state, const Value& value);
  std::vector<BlobId> ListReplacedPages(const Key& key, const KeyState& state, const Value& value);
  Record ReadRecord(const Key& key);
  // Erases a state that holds nothing that the store lacks, unless a digest will need it.
  void ForgetIfRedundant(const Key& key, const KeyState& state);
  void SetPendingPeers(const Key& key, KeyState& state, ReplicaMask pending_peers,
                       uint64_t previous_file_bytes);
  void UpdateUnsettledRow(const Key& key, bool was_unsettled, const KeyState& state);
  // Adds a deferred state to deferred_totals_ (sign 1) or subtracts it (sign -1).
  void CountIfDeferred(const KeyState& state, int sign);
  // Like LoadState for a tombstone that `row` lists, and usually without a read.
  KeyState& LoadQueuedState(const Tombstone& tombstone, const Row& row);
  size_t GetPeerRank(size_t peer_index) const;

  Scheduler& scheduler_;
  Store& store_;
  Identity& identity_;
  const Timing& timing_;
  AuditTable audits_;
  DeferredKeys deferred_keys_;
  DeferredTotals deferred_totals_;
  TombstoneQueue tombstones_;
  uint64_t created_orphan_count_ = 0;
  TimePoint eviction_time_;  // Of the latest EvictStates. Precise enough as the time of a use.
  Ballot floor_;             // The promise of every key that has no state in memory.
  ExpiringMap<KeyState> states_;
  // Encoded records of recent orphans. Their deletion would otherwise read each from the index.
  absl::flat_hash_map<Key, std::string> orphan_records_;
};

}  // namespace mendfs
