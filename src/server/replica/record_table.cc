#include "server/replica/record_table.h"

#include <algorithm>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "server/replica/blob_lists.h"

namespace mendfs {
namespace {

// About 250 bytes each, and up to kMaxCachedValueBytes more.
constexpr size_t kMaxStateCount = 262144;
// A state without a promise of its own is only a cache, and a small map misses the CPU's cache less often.
constexpr int kStateLifetimeDivisor = 10;
// Promises stay prolonged for this many times Timing::history_lifetime.
constexpr int kLateAcceptMemoryFactor = 4;
constexpr size_t kMaxCachedValueBytes = 512;
constexpr size_t kMaxCachedOrphanCount = 131072;

bool HasExtentMapOf(const Record& record, const Value& value) {
  const Result<Value> stored = Decode<Value>(record.value);
  return stored && stored->FindInode() != nullptr && value.FindInode() != nullptr &&
         Encode(stored->FindInode()->extent_map) == Encode(value.FindInode()->extent_map);
}

}  // namespace

RecordTable::RecordTable(Scheduler& scheduler, Store& store, Identity& identity, const Timing& timing,
                         SlotGates& gates, SlotTrackers& trackers)
    : scheduler_(scheduler),
      store_(store),
      identity_(identity),
      timing_(timing),
      gates_(gates),
      trackers_(trackers),
      audits_(scheduler, store),
      work_tables_(scheduler, store, identity),
      eviction_time_(scheduler.GetTime()) {
  if (IsEnabled(SafetyRule::kCeilingAfterRestart)) RaiseFloorToClock();
  DeferredKeys& deferred_keys = work_tables_.GetDeferredKeys();
  for (const DeferredKeys::BatchIndex batch_index : deferred_keys.SealBatches()) {
    for (const Key& key : deferred_keys.LoadBatch(batch_index)) work_tables_.RestoreDeferred(LoadState(key));
  }
}

void RecordTable::RaiseFloorToClock() { floor_ = {identity_.GetEpoch(), identity_.GetClock().Tick(), 0}; }

Record RecordTable::LoadRecord(const Key& key) {
  KeyState* state = states_.Find(key);
  return state != nullptr ? LoadRecord(key, *state) : ReadRecord(key);
}

Record RecordTable::LoadRecord(const Key& key, KeyState& state) {
  if (!state.cached_value.empty() || !state.version.HasRecord()) return {state.version, state.cached_value};
  Record record = ReadRecord(key);
  if (record.value.size() <= kMaxCachedValueBytes) state.cached_value = record.value;
  return record;
}

Record RecordTable::ReadRecord(const Key& key, bool* is_archived) {
  if (!orphan_records_.empty() && GetKind(key) == KeyKind::kInode) {
    if (const auto row = orphan_records_.find(key); row != orphan_records_.end())
      return DecodeTrusted<Record>(row->second);
  }
  const std::optional<RecordRow> row = FindRecordRow(store_, key);
  if (is_archived != nullptr) *is_archived = row && row->is_archived;
  return row ? DecodeTrusted<Record>(row->value) : Record{};
}

ShardSummary RecordTable::LoadShard(const Key& guard_key) {
  const std::optional<std::string> row = store_.Get(Table::kShards, guard_key);
  return row ? DecodeShardRow(*row) : ShardSummary{};
}

KeyState& RecordTable::LoadState(const Key& key) {
  bool is_new = false;
  KeyState& state = states_.Touch(key, eviction_time_, &is_new);
  if (!is_new) return state;
  Record record = ReadRecord(key, &state.is_archived);
  state.promise = std::max(floor_, record.version.ballot);
  if (!record.version.HasRecord()) return state;
  state.SetRecord(std::move(record));
  if (state.cached_value.size() > kMaxCachedValueBytes) std::string().swap(state.cached_value);
  state.change_time = scheduler_.GetTime() - identity_.GetClock().GetAge(state.version.ballot.clock);
  state.position = unmapped_position_;
  work_tables_.LoadPendingPeers(key, state);
  return state;
}

void RecordTable::RecordRefusedAccept(const KeyState& state, const Version& version) {
  // The ballot of a later accept is old without any delay.
  if (version.sequence != 1 || state.promise > floor_ ||
      identity_.GetClock().GetAge(version.ballot.clock) < timing_.promise_lifetime)
    return;
  CountBranch("late accept prolongs promises");
  late_accept_expiry_ = scheduler_.GetTime() + kLateAcceptMemoryFactor * timing_.history_lifetime;
}

void RecordTable::EvictStates(size_t max_visit_count) {
  const Duration promise_lifetime = eviction_time_ < late_accept_expiry_
                                        ? std::max(promise_lifetime_, timing_.history_lifetime)
                                        : promise_lifetime_;
  const LogPosition durable_position = store_.GetDurablePosition();
  const auto try_evict = [&](std::string_view /*key*/, const KeyState& state) {
    if (state.position > durable_position || state.is_deferred) return false;
    // A promise that equals the record's ballot survives in the record.
    if (state.promise == state.version.ballot) return true;
    if (state.promise_time > eviction_time_ - promise_lifetime && states_.GetSize() <= kMaxStateCount)
      return false;
    if (IsEnabled(SafetyRule::kFloorAfterEviction)) floor_ = std::max(floor_, state.promise);
    return true;
  };
  eviction_time_ = scheduler_.GetTime();
  states_.Evict(eviction_time_, timing_.promise_lifetime / kStateLifetimeDivisor, kMaxStateCount,
                max_visit_count, try_evict);
}

bool RecordTable::IsKnownChosen(const Key& key, const Version& version) {
  const KeyState& state = LoadState(key);
  return version == state.version ? state.IsChosen()
                                  : state.chain_start <= version && version < state.version;
}

std::vector<BlobId> RecordTable::ListDeletedBlobs(const Key& key, KeyState& state,
                                                  const ValueTraits& traits) {
  if (state.traits.file_bytes == 0 || traits.has_content) return {};
  const Result<Value> previous = Decode<Value>(LoadRecord(key, state).value);
  return previous ? ListUnpagedBlobs(*previous) : std::vector<BlobId>();
}

std::vector<BlobId> RecordTable::ListReplacedPages(const Key& key, const KeyState& state,
                                                   const Value& value) {
  std::vector<BlobId> ids;
  const Inode* inode = value.FindInode();
  if (state.traits.map_generation == (inode != nullptr ? inode->extent_map.generation : 0)) return ids;
  if (const Result<Value> previous = Decode<Value>(LoadRecord(key).value))
    std::ranges::set_difference(ListPageIds(*previous), ListPageIds(value), std::back_inserter(ids));
  return ids;
}

void RecordTable::StoreAccepted(const AcceptRequest& request, const Value& value, KeyState& state) {
  const Ballot& ballot = request.record.version.ballot;
  // Not IsVoting: a failed read of `state` has just made it false, and an admission rewrites records too.
  MENDFS_CHECK(identity_.GetState() != ReplicaState::kDamaged && !identity_.IsStalled());
  MENDFS_CHECK(ballot.epoch == identity_.GetEpoch() || !IsEnabled(SafetyRule::kVotesShareEpoch));
  MENDFS_CHECK(ballot >= state.promise);
  MENDFS_CHECK(request.blobs.size() == value.new_blobs.size() ||
               (request.blobs.empty() && !request.predecessor));
  MENDFS_CHECK(work_tables_.GetTombstones().IsFlushed());
  work_tables_.TryDefer(request.key, state, value.IsUnsettled());
  if (value.IsOrphan() && !state.traits.is_orphan) ++created_orphan_count_;
  const bool is_successor = request.predecessor == state.version;
  if (!is_successor) state.chain_start = request.record.version;
  bool may_have_garbage = request.frees_blobs || (!is_successor && state.version.HasRecord());
  const EncodedRecord record(request.record, value);
  const std::vector<BlobId> deleted_blobs = ListDeletedBlobs(request.key, state, record.traits);
  std::vector<BlobId> replaced_pages = ListReplacedPages(request.key, state, value);
  if (GetKind(request.key) == KeyKind::kInode &&
      gates_.GetState(GetSlot(request.key)) == GateState::kImporting) {
    // A large file takes several accepts, and its audit would stay queued until the slot opens.
    if (may_have_garbage && is_successor && HasExtentMapOf(LoadRecord(request.key), value))
      may_have_garbage = false;
    // An import may bring back the blobs that an earlier value has dropped, so no list of those may remain.
    may_have_garbage |= !replaced_pages.empty() || audits_.Find(request.key);
  }
  StoreRecord(request.key, state, record, ReplicaMask().set().reset(identity_.GetReplicaIndex()));
  work_tables_.GetTombstones().Flush();
  for (size_t index = 0; index < request.blobs.size(); ++index) {
    const std::string blob_key = MakeBlobKey(request.key, value.new_blobs[index]);
    if (IsEnabled(SafetyRule::kAppendNeedsPrefix) || store_.CanAppendBlob(blob_key, request.blobs[index]))
      store_.AppendBlob(blob_key, request.blobs[index]);
  }
  if (GetKind(request.key) == KeyKind::kInode &&
      (may_have_garbage || (!is_successor && state.traits.has_blobs))) {
    audits_.Mark(request.key, state.traits.file_bytes, may_have_garbage, deleted_blobs,
                 /*may_lack_blobs=*/!is_successor);
  } else if (!replaced_pages.empty()) {
    audits_.MarkReplacedPages(request.key, state.traits.file_bytes,
                              {state.version, std::move(replaced_pages)});
  }
}

void RecordTable::StoreLearned(const Key& key, const Record& record, const Value& value,
                               ReplicaMask holders) {
  KeyState& state = LoadState(key);
  if (record.version <= state.version) return;
  StoreLearned(key, state, {record, value}, holders, /*has_blobs=*/false);
  work_tables_.GetTombstones().Flush();
}

void RecordTable::StoreLearned(const Key& key, KeyState& state, const EncodedRecord& record,
                               ReplicaMask holders, bool has_blobs) {
  const bool had_record = state.version.HasRecord();
  state.chain_start = record.version;
  identity_.CoverClock(record.version.ballot.clock);
  const std::vector<BlobId> deleted_blobs = ListDeletedBlobs(key, state, record.traits);
  StoreRecord(key, state, record, ~holders.set(identity_.GetReplicaIndex()),
              IsArchivable(key, record.traits));
  if (GetKind(key) != KeyKind::kInode || (!had_record && (has_blobs || !state.traits.has_blobs))) return;
  if (!had_record && identity_.GetMetadata().is_learner) {
    audits_.AddUnqueuedFiles(1, state.traits.file_bytes);
  } else {
    audits_.Mark(key, state.traits.file_bytes, had_record, deleted_blobs);
  }
}

Task<> RecordTable::IngestRecords(std::vector<RowRun> runs) {
  MENDFS_CHECK(identity_.GetMetadata().is_learner);
  co_await store_.IngestRows(std::move(runs));
  // A state without a record may be outdated now. A learner has made no promise.
  states_.Evict(scheduler_.GetTime(), {}, 0, SIZE_MAX,
                [](std::string_view /*key*/, const KeyState& state) { return !state.version.HasRecord(); });
}

bool RecordTable::MayBeOrphan(const Key& key) {
  // A deferred key has a state, but no row yet.
  const KeyState* state = states_.Find(key);
  if (state != nullptr) return state->traits.is_orphan;
  return !store_.TryLoadRow(Table::kUnsettled, key) || store_.Get(Table::kUnsettled, key).has_value();
}

void RecordTable::StoreRecord(const Key& key, KeyState& state, const EncodedRecord& record,
                              ReplicaMask pending_peers, bool is_archived) {
  MENDFS_CHECK(record.version > state.version);
  MENDFS_CHECK(!pending_peers[identity_.GetReplicaIndex()]);
  if (state.version.HasRecord() && state.traits.is_tombstone)
    work_tables_.GetTombstones().RecordOverwrite(key);
  record_store_.Put(key, state, record.row, is_archived);
  if (record.traits.is_orphan && !state.traits.is_orphan && handle_new_orphan)
    handle_new_orphan(GetFileId(key));
  if (state.traits.is_orphan) orphan_records_.erase(key);
  if (record.traits.is_orphan && record.row.size() <= kMaxCachedValueBytes &&
      orphan_records_.size() < kMaxCachedOrphanCount)
    orphan_records_.emplace(key, record.row);
  state.version = record.version;
  state.cached_value.clear();
  state.promise = std::max(state.promise, record.version.ballot);
  state.change_time = scheduler_.GetTime();
  state.position = store_.GetPosition();
  if (!state.is_mapped) unmapped_position_ = state.position;
  const ValueTraits previous = work_tables_.ApplyChange(key, state, record.traits, pending_peers);
  if ((previous.project_id != 0 || record.traits.project_id != 0) && handle_project_inode)
    handle_project_inode(key, previous, record.traits);
  if (GetKind(key) == KeyKind::kEntry) {
    UpdateShardForEntry(key, previous, record.traits);
  } else if (GetKind(key) == KeyKind::kGuard) {
    MergeShardChanges(key, {});
  }
  if (GetKind(key) == KeyKind::kSlotGate) {
    gates_.HandleStoredGate(GetSlot(key), record.row);
  } else {
    trackers_.HandleStoredRecord(key, record);
  }
}

void RecordTable::UpdateShardForEntry(const Key& key, const ValueTraits& previous,
                                      const ValueTraits& current) {
  const int outgoing_change =
      static_cast<int>(current.IsOutgoing(key)) - static_cast<int>(previous.IsOutgoing(key));
  // A slot that returns may meet its old records, whose marks were dropped unpublished when it left.
  const bool is_new_change =
      current.entry_clock != previous.entry_clock ||
      (current.entry_clock != 0 && gates_.GetState(GetSlot(key)) == GateState::kImporting);
  if (outgoing_change == 0 && !is_new_change && current.entry_time <= previous.entry_time) return;
  const Key guard_key = GetGuardKey(key);
  // A learner copies the marks of its peers instead.
  if (identity_.GetState() != ReplicaState::kRebuilding && is_new_change) changed_shards_.Mark(guard_key);
  UpdateShard(guard_key, [&](ShardSummary& shard) {
    // The clock decreases if the previous value was never chosen, or was a tombstone that the peers dropped.
    if (current.entry_clock < previous.entry_clock && !previous.is_tombstone)
      shard.recent.Remove(previous.GetNameChange(key));
    shard.recent.Add(current.GetNameChange(key));
    // The rows of replica formats 1 and 2 do not count the intents that existed at the upgrade.
    shard.outgoing_count = std::max<int64_t>(shard.outgoing_count + outgoing_change, 0);
  });
}

void RecordTable::MergeShardChanges(const Key& guard_key, const RecentChanges& changes) {
  UpdateShard(guard_key, [&](ShardSummary& shard) {
    RecentChanges copies = changes;
    for (NameChange& change : copies.changes) change.is_copied = true;
    shard.recent.Merge(copies);
  });
}

void RecordTable::UpdateShard(const Key& guard_key, absl::FunctionRef<void(ShardSummary&)> update) {
  const std::optional<std::string> row = store_.Get(Table::kShards, guard_key);
  ShardSummary shard = row ? DecodeShardRow(*row) : ShardSummary{};
  update(shard);
  if (shard == ShardSummary{} || (shard.outgoing_count == 0 && LoadState(guard_key).traits.is_tombstone)) {
    if (row) store_.Erase(Table::kShards, guard_key);
  } else if (const std::string new_row = EncodeShardRow(shard); new_row != row) {
    store_.InsertOrReplace(Table::kShards, guard_key, new_row, row.has_value());
  }
}

void RecordTable::ForgetIfRedundant(const Key& key, const KeyState& state) {
  if (!state.is_deferred && state.promise <= std::max(floor_, state.version.ballot) &&
      state.position <= store_.GetDurablePosition()) {
    states_.Erase(key);
  }
}

void RecordTable::RetireDeferredBatch(DeferredKeys::BatchIndex batch_index, bool logs_missed_records) {
  const std::vector<Key> keys = work_tables_.GetDeferredKeys().LoadBatch(batch_index);
  states_.Prefetch(std::vector<HashedKey>(keys.begin(), keys.end()));
  // A pending mark takes less space.
  logs_missed_records &= store_.GetSpaceLevel() == SpaceLevel::kAvailable;
  for (const Key& key : keys) {
    KeyState& state = LoadState(key);
    const bool is_missed =
        logs_missed_records && state.pending_peers.count() == 1 && record_store_.TryLoadRow(key);
    if (const std::optional<RecordRow> row = is_missed ? FindRecordRow(store_, key) : std::nullopt) {
      if (IsArchivable(key, state.traits)) record_store_.Put(key, state, row->value, /*is_archived=*/true);
      work_tables_.EndDeferralWithLog(key, state, row->value);
    } else {
      work_tables_.EndDeferral(key, state);
    }
    if (state.IsChosen()) ForgetIfRedundant(key, state);
  }
  work_tables_.GetMissedLog().Flush();
  work_tables_.GetTombstones().Flush();
  work_tables_.GetDeferredKeys().RemoveBatch(batch_index);
}

bool RecordTable::IsOldEnoughToDrop(const Row& row) {
  return identity_.GetClock().GetAge(TombstoneQueue::GetClock(row)) >= timing_.history_lifetime;
}

Task<RowPins> RecordTable::PinTombstoneRows(const Row& row) {
  std::vector<RowKey> row_keys;
  for (const Tombstone& tombstone : TombstoneQueue::DecodeRow(row)) {
    if (GetKind(tombstone.key) == KeyKind::kInode) row_keys.push_back({Table::kAudits, tombstone.key});
    if (!work_tables_.GetTombstones().IsUnchanged(tombstone.key, row) ||
        !IsEnabled(SafetyRule::kDropNeedsAllReplicas))
      ListRows(tombstone.key, KeyAccess::kState, row_keys);
  }
  return store_.PinRows(std::move(row_keys));
}

KeyState& RecordTable::LoadQueuedState(const Tombstone& tombstone, const Row& row) {
  if (!work_tables_.GetTombstones().IsUnchanged(tombstone.key, row) ||
      !IsEnabled(SafetyRule::kDropNeedsAllReplicas))
    return LoadState(tombstone.key);
  bool is_new = false;
  KeyState& state = states_.Touch(tombstone.key, eviction_time_, &is_new);
  if (is_new) {
    CountBranch("tombstone known without a read");
    state.version = state.chain_start = tombstone.version;
    state.promise = std::max(floor_, tombstone.version.ballot);
  }
  return state;
}

void RecordTable::DropTombstones(const Row& row) {
  MENDFS_CHECK(IsOldEnoughToDrop(row) && identity_.AreAllVoting());
  const Clock horizon = TombstoneQueue::GetClock(row);
  std::vector<Tombstone> tombstones = TombstoneQueue::DecodeRow(row);
  const size_t previous_count = tombstones.size();
  std::erase_if(tombstones, [&](const Tombstone& tombstone) {
    const Key& key = tombstone.key;
    // A key that has changed since PinTombstoneRows may have to wait for the next sweep.
    if (!work_tables_.GetTombstones().IsUnchanged(key, row) && !TryLoadRows(key, KeyAccess::kState))
      return false;
    KeyState& state = LoadQueuedState(tombstone, row);
    if (state.version != tombstone.version) return true;
    // The tombstone is the only proof that the remaining blobs are garbage.
    if (GetKind(key) == KeyKind::kInode && audits_.Find(key)) return false;
    CountBranch("tombstone dropped");
    state.traits.is_tombstone = false;
    work_tables_.SetPendingPeers(key, state, {});
    floor_ = std::max({floor_, state.promise, Ballot{identity_.GetEpoch(), horizon, 0}});
    work_tables_.GetTombstones().RecordDrop(key, row);
    record_store_.Erase(key, state);
    trackers_.HandleDroppedTombstone(key);
    states_.Erase(key);
    if (horizon > identity_.GetMetadata().horizon) identity_.RaiseHorizon(horizon);
    return true;
  });
  work_tables_.GetTombstones().ShrinkRow(row, previous_count, tombstones);
}

}  // namespace mendfs
