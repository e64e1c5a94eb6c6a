// The two tables that hold records. The tombstone of an entry cannot be dropped while a replica is absent, so
// it moves to the archive, which a listing does not read. A key has a row in at most one of the tables.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <optional>
#include <string>
#include <vector>

#include "server/replica/key_state.h"
#include "server/storage/store.h"

namespace mendfs {

inline constexpr std::array kRecordTables{Table::kRecords, Table::kArchivedTombstones};

struct RecordRow {
  std::string value;
  bool is_archived = false;
};

// Any thread may call it with a suitable `get_row`.
std::optional<RecordRow> FindRecordRow(IndexReader get_row, std::string_view key);
std::optional<RecordRow> FindRecordRow(Store& store, std::string_view key);
uint64_t CountRecords(const Store& store);
inline bool IsArchivable(std::string_view key, const ValueTraits& traits) {
  return traits.is_tombstone && GetKind(key) == KeyKind::kEntry;
}

class RecordStore {
 public:
  explicit RecordStore(Store& store) : store_(store) {}

  // Like Store::TryLoadRow, for FindRecordRow.
  bool TryLoadRow(const Key& key);
  // `state` describes the key's current row, if it has one. Updates its `is_archived`.
  void Put(const Key& key, KeyState& state, std::string_view row, bool is_archived);
  void Erase(const Key& key, const KeyState& state);
  // Store::ScanBytes over both tables.
  Task<std::vector<Row>> Scan(KeyRange range, size_t row_limit, size_t byte_limit);

 private:
  // A row that leaves the archive between the scans of the two tables would be in neither result.
  struct ActiveScan : AutoUnlinkHook {
    KeyRange range;
    std::vector<Row> restored_rows;
  };

  Store& store_;
  IntrusiveList<ActiveScan> scans_;
};

}  // namespace mendfs
