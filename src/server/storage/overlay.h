// The changes to one table that the index does not hold yet.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/key_index.h"
#include "server/storage/log_format.h"

namespace mendfs {

// Rewrites of a key coalesce, and a row that is inserted and erased leaves no entry. A mutation costs one
// hash lookup: rows are sorted only when a scan needs them, and tombstones never are. Entries are allocated
// in sequence from large blocks, which only the destruction of the overlay frees.
class Overlay {
 public:
  // The key follows the entry in memory.
  struct Entry {
    std::string_view GetKey() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
    std::string_view GetValue() const { return {value, value_size}; }
    std::optional<std::string> CopyRow() const {
      return is_erased ? std::nullopt : std::optional<std::string>(GetValue());
    }
    // The record that creates this entry in an empty overlay.
    RecordType GetRecordType() const;

    char* value = nullptr;
    uint32_t value_size = 0;
    uint32_t value_capacity = 0;
    uint32_t unsorted_index = 0;  // In unsorted_, or kSorted. Meaningless for a tombstone.
    uint16_t key_size = 0;
    bool is_erased = true;
    bool exists_below = false;  // The layers below the overlay show a row with this key.
  };

  // Holds the first bytes of the key, which decide most comparisons.
  template <size_t WordCount>
  struct SortKey {
    explicit SortKey(std::string_view key, const Entry* entry = nullptr) : key(key), entry(entry) {
      key.copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
      for (uint64_t& word : prefix) boost::endian::big_to_native_inplace(word);
    }
    bool operator<(const SortKey& other) const {
      return prefix != other.prefix ? prefix < other.prefix : key < other.key;
    }

    std::array<uint64_t, WordCount> prefix{};
    std::string_view key;
    const Entry* entry;
  };

  // Returns false if an entry contradicts `type`: kInsert of a present row, another type of an erased one, or
  // kAppend to a row that the overlay does not hold.
  bool Apply(RecordType type, std::string_view key, std::string_view value);
  const Entry* Find(const HashedKey& key) const { return entries_.Find(key); }
  void PrefetchSlots(std::span<const HashedKey> keys) const { entries_.PrefetchSlots(keys); }

  size_t GetEntryCount() const { return entries_.GetSize(); }
  // Excludes tombstones.
  size_t GetRowCount() const { return sorted_.size() + unsorted_.size(); }
  // The keys and values of the entries.
  size_t GetPayloadBytes() const { return payload_bytes_; }
  // Includes the space of erased entries and outgrown values.
  size_t GetMemoryBytes() const { return GetEntryCount() * kIndexBytesPerEntry + allocated_bytes_; }

  // Calls visit(entry) in no particular order. May run on another thread if Apply is not called any more.
  template <typename Visit>
  void VisitEntries(const Visit& visit) const {
    entries_.VisitNodes(visit);
  }

  // Sorts at most `row_limit` further rows. Returns whether all rows are sorted.
  bool SortRows(size_t row_limit);

  // Calls visit(entry) for the rows of `range` in key order, while it returns true. REQUIRES: all are sorted.
  template <typename Visit>
  void VisitRows(const KeyRange& range, const Visit& visit) const {
    for (auto row = sorted_.lower_bound(SortKey<1>(range.begin)); row != sorted_.end(); ++row) {
      if ((!range.end.empty() && row->key >= range.end) || !visit(*row->entry)) return;
    }
  }

 private:
  static constexpr uint32_t kSorted = UINT32_MAX;
  static constexpr size_t kIndexBytesPerEntry = 64;

  char* Allocate(size_t size);
  // Keeps the first `offset` bytes of the value, and replaces the rest with `bytes`.
  void WriteValue(Entry& entry, size_t offset, std::string_view bytes);
  void AddRow(Entry& entry);
  void RemoveRow(const Entry& entry);

  KeyIndex<Entry> entries_;
  absl::btree_set<SortKey<1>> sorted_;
  std::vector<Entry*> unsorted_;
  std::vector<std::unique_ptr<char[]>> blocks_;  // NOLINT(*-avoid-c-arrays)
  std::span<char> free_space_;                   // The end of the last block.
  size_t allocated_bytes_ = 0;
  size_t payload_bytes_ = 0;
};

}  // namespace mendfs
