#include "replica/tombstone_queue.h"

#include "base/codec.h"
#include "replica/audit_table.h"

namespace mendfs {
namespace {

// Far more than the overwrites within the lifetime of a tombstone, because each collision costs a read.
constexpr size_t kOverwriteClockCount = 131072;

}  // namespace

TombstoneQueue::TombstoneQueue(Store& store, Identity& identity)
    : store_(store), identity_(identity), overwrite_clocks_(kOverwriteClockCount) {}

std::vector<Tombstone> TombstoneQueue::DecodeRow(const Row& row) {
  return DecodeTrusted<std::vector<Tombstone>>(row.value);
}

uint64_t TombstoneQueue::GetCount() const {
  MENDFS_CHECK(IsFlushed());
  return store_.GetCounter(kTombstoneCounter);
}

void TombstoneQueue::Flush() {
  if (added_.empty()) return;
  // The clock has observed both peers' reports, so it is above every promise that predates their tombstones.
  const Clock clock = identity_.GetClock().Tick();
  // A restart of the whole set resumes the clock at the ceiling. A row above that would be dropped late.
  identity_.CoverClock(clock);
  store_.Insert(Table::kTombstones, EncodeBigEndian(clock) + EncodeBigEndian(identity_.GetBootId()),
                Encode(added_));
  store_.AddToCounter(kTombstoneCounter, std::ssize(added_));
  added_.clear();
}

void TombstoneQueue::ShrinkRow(const Row& row, size_t previous_count,
                               const std::vector<Tombstone>& remaining) {
  if (remaining.empty()) {
    store_.Erase(Table::kTombstones, row.key);
  } else if (remaining.size() < previous_count) {
    store_.Replace(Table::kTombstones, row.key, Encode(remaining));
  }
  store_.AddToCounter(kTombstoneCounter, static_cast<int64_t>(remaining.size() - previous_count));
}

void TombstoneQueue::RecordOverwrite(const Key& key) {
  Flush();  // The row that lists the tombstone must get a lower clock than its overwrite.
  overwrite_clocks_[HashBytes(key) % kOverwriteClockCount] = identity_.GetClock().Tick();
}

bool TombstoneQueue::IsUnchanged(const Key& key, const Row& row) const {
  return DecodeBigEndian(std::string_view(row.key).substr(sizeof(Clock))) == identity_.GetBootId() &&
         overwrite_clocks_[HashBytes(key) % kOverwriteClockCount] < GetClock(row);
}

}  // namespace mendfs
