#include "server/replica/tombstone_queue.h"

#include "base/codec.h"
#include "server/replica/audit_table.h"

namespace mendfs {
namespace {

// Far more than the overwrites within the lifetime of a tombstone, because each collision costs a read.
constexpr size_t kOverwriteClockCount = 131072;
// Takes the place of the boot id in the rows of TombstoneListing::kUnverified.
constexpr uint64_t kUnverifiedBootId = 0;
// Above the first byte of every clock.
constexpr char kHeldPrefix = '\x7f';

uint64_t GetBootId(const Row& row) {
  return DecodeBigEndian(std::string_view(row.key).substr(sizeof(Clock)));
}

std::string MakeHeldKey(size_t peer_index, Clock clock) {
  return std::string{kHeldPrefix, static_cast<char>(peer_index)} + EncodeBigEndian(clock);
}

}  // namespace

KeyRange TombstoneQueue::GetKeyRange() { return {{}, {kHeldPrefix}}; }

KeyRange TombstoneQueue::GetHeldRange(size_t peer_index, Clock end_clock) {
  return {MakeHeldKey(peer_index, 0), MakeHeldKey(peer_index, end_clock)};
}

TombstoneQueue::TombstoneQueue(Store& store, Identity& identity)
    : store_(store), identity_(identity), overwrite_clocks_(kOverwriteClockCount) {}

std::vector<Tombstone> TombstoneQueue::DecodeRow(const Row& row) {
  return DecodeTrusted<std::vector<Tombstone>>(row.value);
}

uint64_t TombstoneQueue::GetCount() const {
  MENDFS_CHECK(IsFlushed());
  return store_.GetCounter(kTombstoneCounter);
}

// The clock has observed both peers' reports, so it is above every promise that predates their tombstones.
Clock TombstoneQueue::TickClock() {
  const Clock clock = identity_.GetClock().Tick();
  // A restart of the whole set resumes the clock at the ceiling. A row above that would be dropped late.
  identity_.CoverClock(clock);
  return clock;
}

void TombstoneQueue::InsertRow(const std::string& row_key, std::vector<Tombstone>& tombstones) {
  store_.Insert(Table::kTombstones, row_key, Encode(tombstones));
  store_.AddToCounter(kTombstoneCounter, std::ssize(tombstones));
  tombstones.clear();
}

void TombstoneQueue::Flush() {
  const std::array boot_ids{identity_.GetBootId(), kUnverifiedBootId};
  for (size_t index = 0; index < added_.size(); ++index) {
    if (!added_[index].empty())
      InsertRow(EncodeBigEndian(TickClock()) + EncodeBigEndian(boot_ids[index]), added_[index]);
  }
  for (size_t peer_index = 0; peer_index < held_.size(); ++peer_index) {
    if (!held_[peer_index].empty()) InsertRow(MakeHeldKey(peer_index, TickClock()), held_[peer_index]);
  }
}

void TombstoneQueue::Release(const Row& held_row) {
  store_.Erase(Table::kTombstones, held_row.key);
  store_.Insert(Table::kTombstones, EncodeBigEndian(TickClock()) + EncodeBigEndian(kUnverifiedBootId),
                held_row.value);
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

void TombstoneQueue::RecordDrop(const Key& key, const Row& row) {
  // Another row may list the same version, also one that was learned again after an earlier drop.
  if (!IsUnchanged(key, row)) RecordOverwrite(key);
}

bool TombstoneQueue::IsUnchanged(const Key& key, const Row& row) const {
  return GetBootId(row) == identity_.GetBootId() &&
         overwrite_clocks_[HashBytes(key) % kOverwriteClockCount] < GetClock(row);
}

}  // namespace mendfs
