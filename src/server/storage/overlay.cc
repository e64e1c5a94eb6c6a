#include "server/storage/overlay.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr size_t kMinBlockBytes = size_t{4} << 10U;
constexpr size_t kMaxBlockBytes = size_t{128} << 10U;

}  // namespace

RecordType Overlay::Entry::GetRecordType() const {
  if (is_erased) return RecordType::kErase;
  return exists_below ? RecordType::kReplace : RecordType::kInsert;
}

bool Overlay::Apply(RecordType type, std::string_view key, std::string_view value) {
  const HashedKey hashed_key(key);
  bool is_new = false;
  Entry& entry = entries_.FindOrInsert(hashed_key, [&] {
    is_new = true;
    payload_bytes_ += key.size();
    char* memory = Allocate(sizeof(Entry) + key.size());
    std::ranges::copy(key, memory + sizeof(Entry));
    return new (memory)
        Entry{.key_size = static_cast<uint16_t>(key.size()), .exists_below = type != RecordType::kInsert};
  });
  const bool is_consistent =
      is_new ? type != RecordType::kAppend : entry.is_erased == (type == RecordType::kInsert);
  WriteValue(entry, type == RecordType::kAppend ? entry.value_size : 0, value);
  if (type != RecordType::kErase) {
    if (std::exchange(entry.is_erased, false)) AddRow(entry);
    return is_consistent;
  }
  if (!std::exchange(entry.is_erased, true)) RemoveRow(entry);
  if (!entry.exists_below) {
    payload_bytes_ -= key.size() + entry.value_size;
    entries_.Erase(hashed_key);
  }
  return is_consistent;
}

char* Overlay::Allocate(size_t size) {
  size = (size + alignof(Entry) - 1) / alignof(Entry) * alignof(Entry);
  if (size > free_space_.size()) {
    const size_t block_size = std::max(size, std::clamp(allocated_bytes_, kMinBlockBytes, kMaxBlockBytes));
    blocks_.push_back(std::make_unique_for_overwrite<char[]>(block_size));  // NOLINT(*-avoid-c-arrays)
    free_space_ = {blocks_.back().get(), block_size};
  }
  allocated_bytes_ += size;
  return std::exchange(free_space_, free_space_.subspan(size)).data();
}

void Overlay::WriteValue(Entry& entry, size_t offset, std::string_view bytes) {
  const size_t size = offset + bytes.size();
  if (size > entry.value_capacity) {
    entry.value_capacity = static_cast<uint32_t>(std::max(size, size_t{2} * entry.value_capacity));
    const std::string_view kept = entry.GetValue().substr(0, offset);
    entry.value = Allocate(entry.value_capacity);
    std::ranges::copy(kept, entry.value);
  }
  std::ranges::copy(bytes, entry.value + offset);
  payload_bytes_ += size - std::exchange(entry.value_size, static_cast<uint32_t>(size));
}

bool Overlay::SortRows(size_t row_limit) {
  for (; row_limit > 0 && !unsorted_.empty(); --row_limit) {
    Entry* entry = unsorted_.back();
    unsorted_.pop_back();
    entry->unsorted_index = kSorted;
    sorted_.insert(SortKey<1>(entry->GetKey(), entry));
  }
  return unsorted_.empty();
}

void Overlay::AddRow(Entry& entry) {
  entry.unsorted_index = static_cast<uint32_t>(unsorted_.size());
  unsorted_.push_back(&entry);
}

void Overlay::RemoveRow(const Entry& entry) {
  if (entry.unsorted_index == kSorted) {
    sorted_.erase(SortKey<1>(entry.GetKey()));
    return;
  }
  unsorted_.back()->unsorted_index = entry.unsorted_index;
  unsorted_[entry.unsorted_index] = unsorted_.back();
  unsorted_.pop_back();
}

}  // namespace mendfs
