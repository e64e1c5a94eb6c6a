// For each peer, the chosen records that only that peer is not known to hold. They have no pending mark. A
// row of Table::kMissedRecords holds those of one deferred batch, and the newest row comes first.
#pragma once

#include <array>
#include <string>

#include "protocol/packed_rows.h"
#include "server/replica/identity.h"
#include "server/replica/key_state.h"
#include "server/storage/store.h"

namespace mendfs {

struct MissedBatch {
  uint32_t record_count = 0;
  uint64_t file_bytes = 0;
  std::string packed_records;
};

// Of the rows for one peer.
struct MissedSums {
  int64_t record_count = 0;
  int64_t file_bytes = 0;
  int64_t log_bytes = 0;

  MissedSums& Add(const MissedBatch& batch, int sign = 1);
};

MissedSums LoadMissedSums(const Store& store, size_t peer_index);
void SaveMissedSums(Store& store, size_t peer_index, const MissedSums& sums);

class MissedLog {
 public:
  MissedLog(Store& store, Identity& identity) : store_(store), identity_(identity) {}

  static KeyRange GetKeyRange(size_t peer_index);
  // This replica held the records of the row before its clock reached this value, and no later versions.
  static Clock GetClock(std::string_view row_key);

  MissedSums GetSums(size_t peer_index) const { return LoadMissedSums(store_, peer_index); }
  bool IsEmpty(size_t peer_index) const { return GetSums(peer_index).record_count == 0; }

  // Returns false if the record is large or the log is at its limit. The key then needs a pending mark, which
  // also covers its later versions. Flush must follow before the caller suspends.
  bool TryAdd(size_t peer_index, const RowView& record, uint64_t file_bytes);
  void Flush();
  // The peer holds these versions or higher ones, or their keys have pending marks again.
  void Remove(size_t peer_index, const std::string& row_key, const MissedBatch& batch);

 private:
  Store& store_;
  Identity& identity_;
  std::array<MissedBatch, kReplicaCount> added_;
};

}  // namespace mendfs
