#include "server/heal/records/table_repair.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "server/heal/membership/range_copy.h"
#include "server/heal/table_cursor.h"
#include "server/replica/audit_table.h"
#include "server/replica/lost_keys.h"
#include "server/replica/record_store.h"
#include "server/replica/work_tables.h"

namespace mendfs {
namespace {

constexpr size_t kBatchSize = 1024;
// By the rank of the peer.
constexpr std::array kPendingTables{Table::kPendingNext, Table::kPendingPrevious};
// The tables in which a row implies a record with the same key.
constexpr std::array kDependentTables{Table::kPendingNext, Table::kPendingPrevious, Table::kAudits,
                                      Table::kUnsettled, Table::kLockedFiles};

bool IsPendingTable(TableId table) { return std::ranges::count(kPendingTables, Table{table}) > 0; }

bool IsRecordTable(TableId table) { return std::ranges::count(kRecordTables, Table{table}) > 0; }

std::vector<Key> ListMissedKeys(const Row& row) {
  const auto batch = DecodeTrusted<MissedBatch>(row.value);
  const std::vector<RowView> records = UnpackRows(batch.packed_records).value();
  std::vector<Key> keys;
  keys.reserve(records.size());
  for (const RowView& record : records) keys.emplace_back(record.key);
  return keys;
}

// Returns the range of all keys that share their first `prefix_bytes` with a key of `range`.
KeyRange WidenRange(const KeyRange& range, size_t prefix_bytes) {
  return {range.begin.substr(0, prefix_bytes),
          range.end.empty() ? std::string() : range.end.substr(0, prefix_bytes) + '\xff'};
}

KeyState DecodeState(std::string_view row_value) {
  KeyState state;
  state.SetRecord(DecodeTrusted<Record>(row_value));
  return state;
}

class TableRepair {
 public:
  TableRepair(Scheduler& scheduler, Store& store, size_t replica_index)
      : store_(store), peer_indexes_(GetPeerServerIndexes(replica_index)), audits_(scheduler, store) {}

  // Each step can be repeated, and leaves the evidence that a repetition needs.
  Task<Result<>> Run(const std::vector<LostRange>& lost_ranges) {
    const ReplicaMask damaged_peers = co_await CountMissedRecords();
    if (std::ranges::any_of(lost_ranges, IsRecordTable, &LostRange::table) &&
        !lost_keys_.ExcludeHolders(damaged_peers))
      co_return MakeError(ESTALE, "the index has lost records together with the missed logs of both peers");
    EndDeferrals();
    for (const LostRange& lost : lost_ranges) {
      if (IsRecordTable(lost.table)) {
        co_await ListLostRecords(lost.range);
      } else if (Table{lost.table} != Table::kShards) {
        co_await DeriveRows(lost);
      }
      if (IsRecordTable(lost.table) || Table{lost.table} == Table::kShards)
        co_await RecountShards(WidenRange(lost.range, sizeof(Slot)));
    }
    for (size_t rank = 0; rank < kPendingTables.size(); ++rank) {
      const auto table = static_cast<TableId>(kPendingTables[rank]);
      if (std::ranges::count(lost_ranges, table, &LostRange::table) > 0 ||
          std::ranges::count(dangling_rows_, kPendingTables[rank], &DanglingRow::first) > 0)
        co_await RecountPendingBytes(rank);
    }
    for (const auto& [table, key] : dangling_rows_) {
      if (store_.Get(table, key)) store_.Erase(table, key);
    }
    co_await RecountAuditBytes();
    co_await RebuildTombstoneQueue();
    for (const size_t peer_index : peer_indexes_)
      SaveMissedSums(store_, peer_index, missed_sums_[peer_index]);
    co_return {};
  }

 private:
  using DanglingRow = std::pair<Table, Key>;

  Task<> VisitRows(Table table, KeyRange range, absl::FunctionRef<void(const Row&)> visit) {
    for (TableCursor cursor(store_, table, kBatchSize, std::move(range)); !cursor.IsAtEnd();) {
      for (const Row& row : co_await cursor.ReadBatch()) visit(row);
    }
  }

  Task<> VisitRecords(KeyRange range, absl::FunctionRef<void(const Row&)> visit) {
    for (const Table table : kRecordTables) co_await VisitRows(table, range, visit);
  }

  KeyState ReadState(const Key& key) {
    const std::optional<RecordRow> row = FindRecordRow(store_, key);
    return row ? DecodeState(row->value) : KeyState();
  }

  bool InsertIfAbsent(Table table, const Key& key, std::string_view value = {}) {
    if (store_.Get(table, key)) return false;
    store_.Insert(table, key, value);
    return true;
  }

  // A superfluous mark costs one digest.
  void MarkPending(const Key& key, const ValueTraits& traits) {
    for (size_t rank = 0; rank < kPendingTables.size(); ++rank) {
      if (InsertIfAbsent(kPendingTables[rank], key))
        store_.AddToCounter(kFirstPendingBytesCounter + rank, static_cast<int64_t>(traits.file_bytes));
    }
  }

  void MarkIfUnsettled(const Key& key, const ValueTraits& traits) {
    if (traits.is_unsettled)
      InsertIfAbsent(Table::kUnsettled, key, Encode(UnsettledRow{.is_orphan = traits.is_orphan}));
  }

  void EndDeferrals() {
    DeferredKeys deferred_keys(store_);
    std::vector<LostKey> lost_keys;
    for (const DeferredKeys::BatchIndex batch_index : deferred_keys.SealBatches()) {
      for (const Key& key : deferred_keys.LoadBatch(batch_index)) {
        if (const KeyState state = ReadState(key); state.version.HasRecord()) {
          MarkPending(key, state.traits);
          MarkIfUnsettled(key, state.traits);
        } else {
          lost_keys.push_back({key});
        }
      }
      deferred_keys.RemoveBatch(batch_index);
    }
    lost_keys_.Add(lost_keys);
  }

  // A peer for which a key has neither a pending mark nor a logged record holds at least the lost version.
  Task<> ListLostRecords(const KeyRange& range) {
    std::vector<LostKey> lost_keys;
    for (const Table table : kDependentTables) {
      co_await VisitRows(table, range, [&](const Row& row) {
        if (FindRecordRow(store_, row.key)) return;
        dangling_rows_.emplace_back(table, row.key);
        LostKey& lost = lost_keys.emplace_back(row.key);
        for (size_t rank = 0; rank < kPendingTables.size(); ++rank)
          lost.holders[peer_indexes_[rank]] = table != kPendingTables[rank];
      });
    }
    for (const size_t peer_index : peer_indexes_) {
      co_await VisitRows(Table::kMissedRecords, MissedLog::GetKeyRange(peer_index), [&](const Row& row) {
        for (Key& key : ListMissedKeys(row)) {
          if (!range.Contains(key) || FindRecordRow(store_, key) ||
              !IsEnabled(SafetyRule::kLostKeysAreRestored))
            continue;
          LostKey& lost = lost_keys.emplace_back(std::move(key));
          for (const size_t index : peer_indexes_) lost.holders[index] = index != peer_index;
        }
      });
    }
    lost_keys_.Add(lost_keys);
    std::vector<KeyRange> ranges = lost_keys_.GetUnlistedRanges();
    ranges.push_back(range);
    lost_keys_.SetUnlistedRanges(std::move(ranges));
  }

  Task<> DeriveRows(const LostRange& lost) {
    const Table table{lost.table};
    KeyRange range = lost.range;
    if (lost.table == kBlobTable) range = WidenRange(range, MakeInodeKey(kRootId).size());
    // The queue is in the order of time. A tombstone enters it again once both peers have confirmed it.
    if (table == Table::kTombstones) range = {};
    // The rows of OpenOrphans may be lost. Peers and clients report the open files and the sizes again.
    if (table == Table::kMetadata) range = {};
    // A lost row of a missed log may have held any key.
    if (table == Table::kMissedRecords) range = {};
    co_await VisitRecords(range, [&](const Row& row) {
      const ValueTraits traits = DecodeState(row.value).traits;
      if (IsPendingTable(lost.table) || table == Table::kMissedRecords ||
          (table == Table::kTombstones && traits.is_tombstone))
        MarkPending(row.key, traits);
      if (table == Table::kUnsettled || table == Table::kMetadata) MarkIfUnsettled(row.key, traits);
      if (table == Table::kLockedFiles && traits.has_locks) InsertIfAbsent(table, row.key);
      if ((table == Table::kAudits && GetKind(row.key) == KeyKind::kInode) ||
          (lost.table == kBlobTable && traits.has_blobs))
        audits_.Mark(row.key, traits.file_bytes, /*may_have_garbage=*/table == Table::kAudits);
    });
  }

  // Counts only the remaining entries, because the repair of a lost one counts it again.
  Task<> RecountShards(KeyRange range) {
    std::map<Key, ShardSummary> shards;
    co_await VisitRows(Table::kShards, range,
                       [&](const Row& row) { shards[row.key].recent = DecodeShardRow(row.value).recent; });
    co_await VisitRecords(range, [&](const Row& row) {
      if (GetKind(row.key) != KeyKind::kEntry) return;
      const ValueTraits traits = DecodeState(row.value).traits;
      ShardSummary& shard = shards[GetGuardKey(row.key)];
      shard.recent.Add(traits.GetNameChange(row.key));
      shard.outgoing_count += traits.IsOutgoing(row.key) ? 1 : 0;
    });
    for (const auto& [guard_key, shard] : shards) {
      const bool is_present = store_.Get(Table::kShards, guard_key).has_value();
      if (is_present || !ReadState(guard_key).traits.is_tombstone)
        store_.InsertOrReplace(Table::kShards, guard_key, EncodeShardRow(shard), is_present);
    }
  }

  Task<> RecountPendingBytes(size_t rank) {
    uint64_t byte_count = 0;
    co_await VisitRows(kPendingTables[rank], {}, [&](const Row& row) {
      if (GetKind(row.key) == KeyKind::kInode) byte_count += ReadState(row.key).traits.file_bytes;
    });
    store_.SetCounter(kFirstPendingBytesCounter + rank, byte_count);
  }

  Task<> RecountAuditBytes() {
    uint64_t byte_count = 0;
    co_await VisitRows(Table::kAudits, {},
                       [&](const Row& row) { byte_count += DecodeTrusted<AuditRow>(row.value).file_bytes; });
    store_.SetCounter(kAuditBytesCounter, byte_count);
  }

  // Returns the peers whose log has lost rows.
  Task<ReplicaMask> CountMissedRecords() {
    ReplicaMask damaged_peers;
    for (const size_t peer_index : peer_indexes_) {
      MissedSums& sums = missed_sums_[peer_index];
      co_await VisitRows(Table::kMissedRecords, MissedLog::GetKeyRange(peer_index),
                         [&](const Row& row) { sums.Add(DecodeTrusted<MissedBatch>(row.value)); });
      damaged_peers[peer_index] = sums.record_count != LoadMissedSums(store_, peer_index).record_count;
    }
    co_return damaged_peers;
  }

  // Removes the tombstones that will enter the queue again, which must not list one twice.
  Task<> RebuildTombstoneQueue() {
    const auto will_return = [this](const Tombstone& tombstone) {
      return !FindRecordRow(store_, tombstone.key) || store_.Get(Table::kPendingNext, tombstone.key);
    };
    uint64_t tombstone_count = 0;
    co_await VisitRows(Table::kTombstones, {}, [&](const Row& row) {
      std::vector<Tombstone> tombstones = TombstoneQueue::DecodeRow(row);
      const size_t erased_count = std::erase_if(tombstones, will_return);
      tombstone_count += tombstones.size();
      if (tombstones.empty()) {
        store_.Erase(Table::kTombstones, row.key);
      } else if (erased_count > 0) {
        store_.Replace(Table::kTombstones, row.key, Encode(tombstones));
      }
    });
    store_.SetCounter(kTombstoneCounter, tombstone_count);
  }

  Store& store_;
  std::array<size_t, 2> peer_indexes_;
  LostKeys lost_keys_{store_};
  AuditTable audits_;
  std::array<MissedSums, kReplicaCount> missed_sums_;
  std::vector<DanglingRow> dangling_rows_;  // Their record is lost.
};

// A record that a peer may lack is the one whose loss cannot be repaired.
std::vector<std::string> ListUnconfirmedKeys(Table table, const Row& row) {
  if (table == Table::kDeferredKeys) return DeferredKeys::DecodeBatch(row.value);
  if (table == Table::kMissedRecords) return ListMissedKeys(row);
  return IsPendingTable(static_cast<TableId>(table)) ? std::vector{row.key} : std::vector<std::string>();
}

}  // namespace

SalvageHints MakeSalvageHints() {
  return {{std::string(kMetadataKey), std::string(kLostKeysKey)}, ListUnconfirmedKeys};
}

Task<Result<>> RepairTables(Scheduler& scheduler, Store& store, size_t replica_index) {
  const std::optional<std::string> row = store.Get(Table::kMetadata, kLostRangesKey);
  if (!row) co_return {};
  const auto lost_ranges = DecodeTrusted<std::vector<LostRange>>(*row);
  for (const LostRange& records : lost_ranges) {
    const auto has_marks = [&](const LostRange& marks) {
      return IsPendingTable(marks.table) && marks.range.Overlaps(records.range);
    };
    if (IsRecordTable(records.table) && std::ranges::any_of(lost_ranges, has_marks))
      co_return MakeError(ESTALE, "the index has lost records together with their pending marks");
  }
  CountBranch("tables repaired after a salvage");
  CO_RETURN_IF_ERROR(co_await TableRepair(scheduler, store, replica_index).Run(lost_ranges));
  ForgetCopyProgress(store);
  store.Erase(Table::kMetadata, kLostRangesKey);
  co_return {};
}

}  // namespace mendfs
