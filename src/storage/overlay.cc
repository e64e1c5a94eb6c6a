#include "storage/overlay.h"

#include <absl/hash/hash.h>

#include <boost/endian/conversion.hpp>

namespace mendfs {

Overlay::SortKey::SortKey(std::string_view key, const Entry* entry) : key(key), entry(entry) {
  key.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix));
  boost::endian::big_to_native_inplace(prefix);
}

Overlay::HashedKey Overlay::HashKey(std::string_view key) {
  return {absl::Hash<std::string_view>()(key), key};
}

bool Overlay::Apply(RecordType type, std::string_view key, std::string_view value) {
  const HashedKey hashed_key = HashKey(key);
  bool is_new = false;
  const auto slot = entries_.lazy_emplace(hashed_key, [&](const auto& construct) {
    is_new = true;
    construct(Slot{hashed_key.hash, std::make_unique_for_overwrite<Entry>()});
  });
  Entry& entry = *slot->entry;
  if (is_new) {
    entry.key.assign(key.begin(), key.end());
    entry.is_erased = true;
    entry.exists_below = type != RecordType::kInsert;
    payload_bytes_ += key.size();
  }
  const bool is_consistent = is_new || entry.is_erased == (type == RecordType::kInsert);
  payload_bytes_ += value.size() - entry.value.size();
  if (type != RecordType::kErase) {
    entry.value.assign(value);
    if (std::exchange(entry.is_erased, false)) AddRow(entry);
    return is_consistent;
  }
  if (!std::exchange(entry.is_erased, true)) RemoveRow(entry);
  if (entry.exists_below) {
    std::string().swap(entry.value);
  } else {
    payload_bytes_ -= key.size();
    entries_.erase(slot);
  }
  return is_consistent;
}

const Overlay::Entry* Overlay::Find(std::string_view key) const {
  const auto slot = entries_.find(HashKey(key));
  return slot == entries_.end() ? nullptr : slot->entry.get();
}

bool Overlay::SortRows(size_t row_limit) {
  for (; row_limit > 0 && !unsorted_.empty(); --row_limit) {
    Entry* entry = unsorted_.back();
    unsorted_.pop_back();
    entry->unsorted_index = kSorted;
    sorted_.insert(SortKey(entry->GetKey(), entry));
  }
  return unsorted_.empty();
}

Task<> Overlay::FreeEntries(Scheduler& scheduler) {
  constexpr size_t kStepEntryCount = 512;
  for (auto slot = entries_.begin(); slot != entries_.end();) {
    entries_.erase(slot++);
    if (entries_.size() % kStepEntryCount == 0) co_await scheduler.Yield();
  }
}

void Overlay::AddRow(Entry& entry) {
  entry.unsorted_index = static_cast<uint32_t>(unsorted_.size());
  unsorted_.push_back(&entry);
}

void Overlay::RemoveRow(const Entry& entry) {
  if (entry.unsorted_index == kSorted) {
    sorted_.erase(SortKey(entry.GetKey()));
    return;
  }
  unsorted_.back()->unsorted_index = entry.unsorted_index;
  unsorted_[entry.unsorted_index] = unsorted_.back();
  unsorted_.pop_back();
}

}  // namespace mendfs
