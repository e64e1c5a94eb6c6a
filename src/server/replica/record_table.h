// A replica's registers. Storing a record also updates, in the same disk write, everything derived from it:
// the work tables, the audit table, the shard summary and the gates.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <functional>
#include <optional>

#include "base/expiring_map.h"
#include "cluster/timing.h"
#include "protocol/messages.h"
#include "server/replica/audit_table.h"
#include "server/replica/changed_shards.h"
#include "server/replica/identity.h"
#include "server/replica/key_state.h"
#include "server/replica/record_store.h"
#include "server/replica/slot_gates.h"
#include "server/replica/slot_trackers.h"
#include "server/replica/work_tables.h"
#include "server/storage/store.h"

namespace mendfs {

// The tables from which a KeyState is loaded.
inline constexpr std::array kStateTables{Table::kRecords, Table::kArchivedTombstones, Table::kPendingNext,
                                         Table::kPendingPrevious};

// What a caller does with a key, which decides the rows of the store that it needs. Each includes the
// previous.
enum class KeyAccess : uint8_t {
  kState,   // LoadState.
  kRead,    // LoadRecord and LoadShard.
  kChange,  // StoreAccepted and StoreLearned, apart from the rows of the blobs.
};

class RecordTable {
 public:
  RecordTable(Scheduler& scheduler, Store& store, Identity& identity, const Timing& timing, SlotGates& gates,
              SlotTrackers& trackers);

  KeyState& LoadState(const Key& key);
  Record LoadRecord(const Key& key);
  ShardSummary LoadShard(const Key& guard_key);
  // `version` must have been this replica's own at some time.
  bool IsKnownChosen(const Key& key, const Version& version);
  // Never blocks. May be false for a parked orphan.
  bool MayBeOrphan(const Key& key);
  // The accepts that have made a file an orphan since the replica was opened.
  uint64_t GetCreatedOrphanCount() const { return created_orphan_count_; }
  RecordStore& GetRecordStore() { return record_store_; }
  AuditTable& GetAudits() { return audits_; }
  ChangedShards& GetChangedShards() { return changed_shards_; }
  WorkTables& GetWorkTables() { return work_tables_; }
  const WorkTables& GetWorkTables() const { return work_tables_; }

  // Like Store::TryLoadRow, for all rows that `access` needs. EvictStates ends its effect too.
  bool TryLoadRows(const Key& key, KeyAccess access);
  // Appends the rows that `access` may need, whether or not the key's state is in memory.
  static void ListRows(const Key& key, KeyAccess access, std::vector<RowKey>& rows);
  // Pins the rows of ListRows.
  Task<RowPins> PinRows(std::span<const Key> keys, KeyAccess access);
  // TryLoadRows, or PinRows if that fails. The rows stay loaded until the caller's next suspension.
  Task<RowPins> LoadRows(const Key& key, KeyAccess access);

  // Stores a request that the acceptor has admitted. `value` is its decoded value.
  void StoreAccepted(const AcceptRequest& request, const Value& value, KeyState& state);
  // Installs a chosen record that `holders` hold, unless the local one is as high.
  void StoreLearned(const Key& key, const Record& record, const Value& value, ReplicaMask holders);
  // Store::IngestRows for a learner's records, which derives no rows from them.
  Task<> IngestRecords(std::vector<RowRun> runs);
  // Writes the rows that the keys of the batch still need, forgets their chosen states, and removes the
  // batch. With `logs_missed_records`, it reads the records that one peer lacks, for the missed log.
  void RetireDeferredBatch(DeferredKeys::BatchIndex batch_index, bool logs_missed_records = false);
  // Adds the changes that a peer knows, whose tombstones may have been dropped.
  void MergeShardChanges(const Key& guard_key, const RecentChanges& changes);
  // The next three take rows of Table::kTombstones.
  bool IsOldEnoughToDrop(const Row& row);
  // Keeps DropTombstones from waiting for the index.
  Task<RowPins> PinTombstoneRows(const Row& row);
  void DropTombstones(const Row& row);
  // Refuses every ballot that an earlier boot or incarnation of this replica may have promised.
  void RaiseFloorToClock();
  // Forgets unused keys, but not a promise within its lifetime.
  void EvictStates(size_t max_visit_count);
  // A promise must outlast the wait of its accept in the request queue.
  void SetPromiseLifetime(Duration lifetime) { promise_lifetime_ = lifetime; }
  // Keeps promises longer for a while if the accept of `version` came after the eviction of its promise. The
  // server cannot otherwise see a delay in the network or in a client, and would refuse each repetition too.
  void RecordRefusedAccept(const KeyState& state, const Version& version);

  // Optional. Is called when a stored record makes a file an orphan. Its writes share the record's batch.
  std::function<void(FileId)> handle_new_orphan;
  // Optional. Is called for each stored version of an inode that is, or has just been, in a project.
  std::function<void(const Key&, const ValueTraits& previous, const ValueTraits& current)>
      handle_project_inode;

 private:
  friend class StateBatch;

  // These two may add a tombstone, so TombstoneQueue::Flush must follow them. `state` need not be in states_.
  void StoreRecord(const Key& key, KeyState& state, const EncodedRecord& record, ReplicaMask pending_peers,
                   bool is_archived = false);
  // See StateBatch::StoreLearned.
  void StoreLearned(const Key& key, KeyState& state, const EncodedRecord& record, ReplicaMask holders,
                    bool has_blobs);
  bool TryLoadRows(const Key& key, const KeyState& state, KeyAccess access);
  Record LoadRecord(const Key& key, KeyState& state);
  // Returns the blobs that a value with `traits` deletes, or none if that is not cheap to tell.
  std::vector<BlobId> ListDeletedBlobs(const Key& key, KeyState& state, const ValueTraits& traits);
  std::vector<BlobId> ListReplacedPages(const Key& key, const KeyState& state, const Value& value);
  Record ReadRecord(const Key& key, bool* is_archived = nullptr);
  void UpdateShardForEntry(const Key& key, const ValueTraits& previous, const ValueTraits& current);
  void UpdateShard(const Key& guard_key, absl::FunctionRef<void(ShardSummary&)> update);
  // Erases a state whose version, marks and promise can be loaded again.
  void ForgetIfRedundant(const Key& key, const KeyState& state);
  // Like LoadState for a tombstone that `row` lists, and usually without a read.
  KeyState& LoadQueuedState(const Tombstone& tombstone, const Row& row);

  Scheduler& scheduler_;
  Store& store_;
  Identity& identity_;
  const Timing& timing_;
  SlotGates& gates_;
  SlotTrackers& trackers_;
  RecordStore record_store_{store_};
  AuditTable audits_;
  WorkTables work_tables_;
  ChangedShards changed_shards_{store_};
  uint64_t created_orphan_count_ = 0;
  Duration promise_lifetime_ = timing_.promise_lifetime;
  TimePoint late_accept_expiry_ = TimePoint::min();
  TimePoint eviction_time_;            // Of the latest EvictStates. Precise enough as the time of a use.
  Ballot floor_;                       // The promise of every key that has no state in memory.
  LogPosition unmapped_position_ = 0;  // Covers the records that were stored without a state in states_.
  ExpiringMap<KeyState> states_;
  // Encoded records of recent orphans. Their deletion would otherwise read each from the index.
  absl::flat_hash_map<Key, std::string> orphan_records_;
};

}  // namespace mendfs
