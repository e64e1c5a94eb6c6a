// The states of a batch of keys. A repair thread reads and decodes those that only the index holds, and they
// never enter the RecordTable's map, so a sweep over millions of keys costs the scheduler's thread little.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "server/replica/record_table.h"

namespace mendfs {

// Selects a key of a StateBatch.
struct BatchItem {
  size_t index = 0;
  Version version;
};

class StateBatch {
 public:
  // The processor overlaps the cache misses of about this many keys.
  static constexpr size_t kChunkSize = 16;

  StateBatch(RecordTable& records, std::vector<Key> keys);

  size_t GetSize() const { return content_->keys.size(); }
  const Key& GetKey(size_t index) const { return content_->keys[index]; }
  // One for each key, without versions.
  std::vector<BatchItem> ListItems() const;

  // Reads the states that only the index holds. They stay valid until its next checkpoint.
  Task<> Load();
  void WarmStates(std::span<const BatchItem> items);
  // Like the methods of RecordTable.
  bool TryLoadRows(std::span<const BatchItem> items, KeyAccess access);
  Task<RowPins> PinRows(std::span<const BatchItem> items, KeyAccess access);

  // Like RecordTable::LoadState, but the promise and the change time may be too low.
  const KeyState& GetState(size_t index) { return FindState(index); }
  Record LoadRecord(size_t index) { return records_.LoadRecord(GetKey(index), FindState(index)); }

  // These two return the local version afterwards. TombstoneQueue::Flush must follow before a suspension.

  // Records that the peer durably holds `version`.
  Version ClearPendingMark(size_t index, const Version& version, size_t peer_index);
  // Installs a chosen record that `holders` hold, unless the local one is as high. With `has_blobs`, the
  // caller stores the missing blobs of the value before it suspends.
  Version StoreLearned(size_t index, const EncodedRecord& record, ReplicaMask holders, bool has_blobs);

  // See WorkTables::RestorePendingMark.
  void RestorePendingMark(size_t index, size_t peer_index);

  // Keeps the states that did enter the map from filling the processor's cache.
  void ForgetStates();

 private:
  // Shared with the job of Load, which may outlive the batch.
  struct Content {
    std::vector<Key> keys;
    std::vector<std::optional<KeyState>> index_states;
  };

  // Returns null unless the copy that Load has read is current.
  KeyState* FindIndexState(size_t index);
  KeyState& FindState(size_t index);

  RecordTable& records_;
  std::shared_ptr<Content> content_;
  std::vector<HashedKey> hashed_keys_;
  // Set once the map has had the key's state, or the copy has changed.
  std::vector<bool> needs_map_;
  std::optional<IndexGeneration> load_generation_;
  std::optional<IndexGeneration> generation_;  // Of index_states.
};

}  // namespace mendfs
