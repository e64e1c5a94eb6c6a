#include "server/replica/state_batch.h"

#include <absl/container/inlined_vector.h>

#include <array>

#include "base/codec.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// By replica index.
using PendingTables = std::array<std::optional<Table>, kReplicaCount>;

KeyState ReadState(IndexReader get_row, const PendingTables& pending_tables, const Key& key) {
  KeyState state{.is_mapped = false};
  const std::optional<RecordRow> row = FindRecordRow(get_row, key);
  if (!row) return state;
  state.SetRecord(DecodeTrusted<Record>(row->value));
  state.is_archived = row->is_archived;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<Table> table = pending_tables[index];
    state.pending_peers[index] = table && get_row(*table, key);
  }
  return state;
}

// A key that changed just before its deferral ended has pending marks, and never passes through the missed
// log. Its tombstone would otherwise slow every listing until the absent peer returns.
void ArchiveIfMissed(Store& store, RecordStore& records, const Key& key, KeyState& state) {
  if (state.is_deferred || state.is_archived || state.pending_peers.count() != 1 ||
      !IsArchivable(key, state.traits) || store.GetSpaceLevel() != SpaceLevel::kAvailable ||
      !records.TryLoadRow(key))
    return;
  CountBranch("marked tombstone archived");
  if (const std::optional<RecordRow> row = FindRecordRow(store, key))
    records.Put(key, state, row->value, /*is_archived=*/true);
}

}  // namespace

StateBatch::StateBatch(RecordTable& records, std::vector<Key> keys)
    : records_(records),
      content_(std::make_shared<Content>(Content{std::move(keys)})),
      hashed_keys_(content_->keys.begin(), content_->keys.end()),
      needs_map_(GetSize()) {}

std::vector<BatchItem> StateBatch::ListItems() const {
  std::vector<BatchItem> items(GetSize());
  for (size_t index = 0; index < items.size(); ++index) items[index].index = index;
  return items;
}

Task<> StateBatch::Load() {
  Store& store = records_.store_;
  if (std::exchange(load_generation_, store.GetIndexGeneration()) == store.GetIndexGeneration()) co_return;
  generation_.reset();
  records_.states_.Prefetch(hashed_keys_);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < GetSize(); ++index) {
    if (!needs_map_[index] && records_.states_.Find(hashed_keys_[index]) == nullptr) indexes.push_back(index);
  }
  if (indexes.empty()) co_return;
  PendingTables tables;
  for (const size_t peer_index : records_.identity_.GetPeerIndexes())
    tables[peer_index] = records_.work_tables_.GetPendingTable(peer_index);
  generation_ = co_await store.RunRepairJob(
      [content = content_, indexes = std::move(indexes), tables](IndexReader get_row) {
        content->index_states.assign(content->keys.size(), std::nullopt);
        for (const size_t index : indexes)
          content->index_states[index] = ReadState(get_row, tables, content->keys[index]);
      });
}

void StateBatch::WarmStates(std::span<const BatchItem> items) {
  absl::InlinedVector<HashedKey, kChunkSize> keys;
  for (const BatchItem& item : items) {
    keys.push_back(hashed_keys_[item.index]);
    __builtin_prefetch(GetKey(item.index).data());
    if (generation_) __builtin_prefetch(&content_->index_states[item.index]);
  }
  records_.states_.Prefetch(keys);
  if (generation_) records_.store_.WarmRows(kStateTables, keys);
}

bool StateBatch::TryLoadRows(std::span<const BatchItem> items, KeyAccess access) {
  return std::ranges::all_of(items, [&](const BatchItem& item) {
    const KeyState* state = FindIndexState(item.index);
    return state != nullptr ? records_.TryLoadRows(GetKey(item.index), *state, access)
                            : records_.TryLoadRows(GetKey(item.index), access);
  });
}

Task<RowPins> StateBatch::PinRows(std::span<const BatchItem> items, KeyAccess access) {
  std::vector<RowKey> rows;
  for (const BatchItem& item : items) RecordTable::ListRows(GetKey(item.index), access, rows);
  return records_.store_.PinRows(std::move(rows));
}

KeyState* StateBatch::FindIndexState(size_t index) {
  const HashedKey& key = hashed_keys_[index];
  if (!generation_ || needs_map_[index] || records_.states_.Find(key) != nullptr) return nullptr;
  std::optional<KeyState>& state = content_->index_states[index];
  return state && records_.store_.IsIndexCurrent(*generation_, kStateTables, key) ? &*state : nullptr;
}

KeyState& StateBatch::FindState(size_t index) {
  if (KeyState* state = FindIndexState(index)) {
    CountBranch("state used without the map");
    return *state;
  }
  needs_map_[index] = true;
  return records_.LoadState(GetKey(index));
}

Version StateBatch::ClearPendingMark(size_t index, const Version& version, size_t peer_index) {
  KeyState& state = FindState(index);
  if (state.version == version && state.pending_peers[peer_index]) {
    needs_map_[index] = true;
    records_.work_tables_.SetPendingPeers(GetKey(index), state,
                                          ReplicaMask(state.pending_peers).reset(peer_index));
    ArchiveIfMissed(records_.store_, records_.GetRecordStore(), GetKey(index), state);
  }
  return state.version;
}

Version StateBatch::StoreLearned(size_t index, const EncodedRecord& record, ReplicaMask holders,
                                 bool has_blobs) {
  KeyState& state = FindState(index);
  if (record.version > state.version) {
    needs_map_[index] = true;
    records_.StoreLearned(GetKey(index), state, record, holders, has_blobs);
  }
  return state.version;
}

void StateBatch::RestorePendingMark(size_t index, size_t peer_index) {
  KeyState& state = FindState(index);
  needs_map_[index] = true;
  records_.work_tables_.RestorePendingMark(GetKey(index), state, peer_index);
}

void StateBatch::ForgetStates() {
  for (size_t index = 0; index < GetSize(); ++index) {
    const KeyState* state = needs_map_[index] ? records_.states_.Find(hashed_keys_[index]) : nullptr;
    if (state != nullptr && state->pending_peers.none()) records_.ForgetIfRedundant(GetKey(index), *state);
  }
}

}  // namespace mendfs
