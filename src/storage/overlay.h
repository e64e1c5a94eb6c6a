// The changes to one table that the index does not hold yet.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "storage/log_format.h"

namespace mendfs {

// Rewrites of a key coalesce, and a row that is inserted and erased leaves nothing. A mutation costs one hash
// lookup: rows are sorted only when a scan needs them, and tombstones never are.
class Overlay {
 public:
  struct Entry {
    std::string_view GetKey() const { return {key.data(), key.size()}; }

    absl::InlinedVector<char, 56> key;
    std::string value;
    uint32_t unsorted_index = 0;  // In unsorted_, or kSorted. Meaningless for a tombstone.
    bool is_erased = false;
    bool exists_below = false;  // The layers below the overlay show a row with this key.
  };

  // Returns false if an entry contradicts `type`: kInsert of a present row, or another type of an erased one.
  bool Apply(RecordType type, std::string_view key, std::string_view value);
  const Entry* Find(std::string_view key) const;

  size_t GetEntryCount() const { return entries_.size(); }
  // Excludes tombstones.
  size_t GetRowCount() const { return sorted_.size() + unsorted_.size(); }
  size_t GetMemoryBytes() const { return entries_.size() * kEntryOverheadBytes + payload_bytes_; }

  // Calls visit(entry) in no particular order. May run on another thread if Apply is not called any more.
  template <typename Visit>
  void VisitEntries(const Visit& visit) const {
    for (const Slot& slot : entries_) visit(*slot.entry);
  }

  // Sorts at most `row_limit` further rows. Returns whether all rows are sorted.
  bool SortRows(size_t row_limit);

  // Calls visit(entry) for the rows of `range` in key order, while it returns true. REQUIRES: all are sorted.
  template <typename Visit>
  void VisitRows(const KeyRange& range, const Visit& visit) const {
    for (auto row = sorted_.lower_bound(SortKey(range.begin)); row != sorted_.end(); ++row) {
      if ((!range.end.empty() && row->key >= range.end) || !visit(*row->entry)) return;
    }
  }

  // Frees the entries over several turns. Only destruction may follow.
  Task<> FreeEntries(Scheduler& scheduler);

 private:
  static constexpr uint32_t kSorted = UINT32_MAX;
  static constexpr size_t kEntryOverheadBytes = 160;

  // Holds the hash, so that neither growth nor a mismatch has to load the entry.
  struct Slot {
    size_t hash;
    std::unique_ptr<Entry> entry;
  };
  struct HashedKey {
    size_t hash;
    std::string_view key;
  };
  struct SlotHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    size_t operator()(const auto& slot) const { return slot.hash; }
  };
  struct SlotEqual {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const Slot& slot, const HashedKey& other) const {
      return slot.hash == other.hash && slot.entry->GetKey() == other.key;
    }
    bool operator()(const Slot& slot, const Slot& other) const { return slot.entry == other.entry; }
  };

  // Holds the first bytes of the key, which decide most comparisons.
  struct SortKey {
    explicit SortKey(std::string_view key, const Entry* entry = nullptr);
    bool operator<(const SortKey& other) const {
      return prefix != other.prefix ? prefix < other.prefix : key < other.key;
    }

    uint64_t prefix = 0;
    std::string_view key;
    const Entry* entry;
  };

  static HashedKey HashKey(std::string_view key);
  void AddRow(Entry& entry);
  void RemoveRow(const Entry& entry);

  absl::flat_hash_set<Slot, SlotHash, SlotEqual> entries_;
  absl::btree_set<SortKey> sorted_;
  std::vector<Entry*> unsorted_;
  size_t payload_bytes_ = 0;
};

}  // namespace mendfs
