#include "server/replica/missed_log.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// A busy key is logged twice a second.
constexpr size_t kMaxRecordBytes = 2048;
// About eight hours at 1,250 publishes a second.
constexpr uint64_t kMaxLogBytes = uint64_t{16} << 30U;
constexpr uint64_t kCapacityDivisor = 16;

// The store's counters: each is the first of one for each replica index.
constexpr size_t kFirstRecordCounter = 11;
constexpr size_t kFirstFileBytesCounter = kFirstRecordCounter + kReplicaCount;
constexpr size_t kFirstLogBytesCounter = kFirstFileBytesCounter + kReplicaCount;

std::string MakePrefix(size_t peer_index) { return {static_cast<char>(peer_index)}; }

}  // namespace

MissedSums& MissedSums::Add(const MissedBatch& batch, int sign) {
  record_count += sign * int64_t{batch.record_count};
  file_bytes = static_cast<int64_t>(file_bytes + sign * batch.file_bytes);
  log_bytes += sign * std::ssize(batch.packed_records);
  return *this;
}

MissedSums LoadMissedSums(const Store& store, size_t peer_index) {
  return {store.GetCounter(kFirstRecordCounter + peer_index),
          store.GetCounter(kFirstFileBytesCounter + peer_index),
          store.GetCounter(kFirstLogBytesCounter + peer_index)};
}

void SaveMissedSums(Store& store, size_t peer_index, const MissedSums& sums) {
  store.SetCounter(kFirstRecordCounter + peer_index, sums.record_count);
  store.SetCounter(kFirstFileBytesCounter + peer_index, sums.file_bytes);
  store.SetCounter(kFirstLogBytesCounter + peer_index, sums.log_bytes);
}

KeyRange MissedLog::GetKeyRange(size_t peer_index) {
  return {MakePrefix(peer_index), MakePrefix(peer_index + 1)};
}

Clock MissedLog::GetClock(std::string_view row_key) { return ~DecodeBigEndian(row_key.substr(1)); }

bool MissedLog::TryAdd(size_t peer_index, const RowView& record, uint64_t file_bytes) {
  MissedBatch& batch = added_[peer_index];
  if (record.value.size() > kMaxRecordBytes) return false;
  if (batch.record_count == 0) {
    const uint64_t max_bytes = std::min(kMaxLogBytes, store_.GetSpace().capacity_bytes / kCapacityDivisor);
    if (std::cmp_greater_equal(GetSums(peer_index).log_bytes, LimitMissedLogBytes(max_bytes))) {
      CountBranch("missed log is at its limit");
      return false;
    }
  }
  AppendPackedRow(record, batch.packed_records);
  ++batch.record_count;
  batch.file_bytes += file_bytes;
  return true;
}

void MissedLog::Flush() {
  for (size_t peer_index = 0; peer_index < kReplicaCount; ++peer_index) {
    if (added_[peer_index].record_count == 0) continue;
    const MissedBatch batch = std::exchange(added_[peer_index], {});
    const Clock clock = identity_.GetClock().Tick();
    identity_.CoverClock(clock);
    store_.Insert(Table::kMissedRecords, MakePrefix(peer_index) + EncodeBigEndian(~clock), Encode(batch));
    SaveMissedSums(store_, peer_index, GetSums(peer_index).Add(batch));
  }
}

void MissedLog::Remove(size_t peer_index, const std::string& row_key, const MissedBatch& batch) {
  store_.Erase(Table::kMissedRecords, row_key);
  SaveMissedSums(store_, peer_index, GetSums(peer_index).Add(batch, -1));
}

}  // namespace mendfs
