#include "server/replica/unqueued_files.h"

#include <algorithm>

#include "base/saturating.h"

namespace mendfs {
namespace {

// Counters of the store. Unlike a row, they survive a salvage of the index.
constexpr size_t kSlotCountCounter = 8;  // Of the slots from that of the cursor on.
constexpr size_t kFileCountCounter = 9;
constexpr size_t kFileBytesCounter = 10;

}  // namespace

UnqueuedFiles::UnqueuedFiles(Store& store)
    : store_(store), cursor_(MakeSlotPrefix(kSlotCount - store.GetCounter(kSlotCountCounter))) {}

bool UnqueuedFiles::IsEmpty(const Store& store) { return store.GetCounter(kSlotCountCounter) == 0; }

FileTotals UnqueuedFiles::GetTotals(const Store& store) {
  if (IsEmpty(store)) return {};
  return {std::max<uint64_t>(store.GetCounter(kFileCountCounter), 1),
          std::max<uint64_t>(store.GetCounter(kFileBytesCounter), 1)};
}

void UnqueuedFiles::Add(FileTotals files) {
  if (files.file_count == 0) return;
  cursor_.clear();
  const FileTotals totals = GetTotals(store_);
  Save(kSlotCount, {totals.file_count + files.file_count, totals.file_bytes + files.file_bytes});
}

void UnqueuedFiles::Advance(Key cursor, FileTotals queued) {
  cursor_ = std::move(cursor);
  const FileTotals totals = GetTotals(store_);
  Save(kSlotCount - GetSlot(cursor_), {SubtractSaturating(totals.file_count, queued.file_count),
                                       SubtractSaturating(totals.file_bytes, queued.file_bytes)});
}

void UnqueuedFiles::Clear() { Save(0, {}); }

void UnqueuedFiles::Save(uint64_t slot_count, FileTotals totals) {
  ++change_count_;
  const auto set_counter = [this](size_t index, uint64_t value) {
    store_.AddToCounter(index, static_cast<int64_t>(value - store_.GetCounter(index)));
  };
  set_counter(kSlotCountCounter, slot_count);
  set_counter(kFileCountCounter, totals.file_count);
  set_counter(kFileBytesCounter, totals.file_bytes);
}

}  // namespace mendfs
