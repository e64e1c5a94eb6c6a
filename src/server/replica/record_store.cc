#include "server/replica/record_store.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

Table GetTable(bool is_archived) { return is_archived ? Table::kArchivedTombstones : Table::kRecords; }

// Returns the last key of `rows` if the scan that returned them ended at a limit.
std::optional<Key> FindLimitKey(const std::vector<Row>& rows, size_t row_limit, size_t byte_limit) {
  size_t byte_count = 0;
  for (const Row& row : rows) byte_count += row.value.size();
  return rows.size() == row_limit || byte_count > byte_limit ? std::optional(rows.back().key) : std::nullopt;
}

// Keeps the row of `first` where both have a key.
std::vector<Row> MergeRows(std::vector<Row> first, std::vector<Row> second) {
  if (second.empty()) return first;
  std::vector<Row> rows;
  rows.reserve(first.size() + second.size());
  std::set_union(std::move_iterator(first.begin()), std::move_iterator(first.end()),
                 std::move_iterator(second.begin()), std::move_iterator(second.end()),
                 std::back_inserter(rows),
                 [](const Row& left, const Row& right) { return left.key < right.key; });
  return rows;
}

}  // namespace

std::optional<RecordRow> FindRecordRow(IndexReader get_row, std::string_view key) {
  if (std::optional<std::string> row = get_row(Table::kRecords, key)) return RecordRow{std::move(*row)};
  if (GetKind(key) != KeyKind::kEntry) return std::nullopt;
  std::optional<std::string> row = get_row(Table::kArchivedTombstones, key);
  return row ? std::optional(RecordRow{std::move(*row), true}) : std::nullopt;
}

std::optional<RecordRow> FindRecordRow(Store& store, std::string_view key) {
  const auto get_row = [&store](Table table, std::string_view row_key) {
    return store.GetRowCount(table) > 0 ? store.Get(table, row_key) : std::nullopt;
  };
  return FindRecordRow(get_row, key);
}

uint64_t CountRecords(const Store& store) {
  return store.GetRowCount(Table::kRecords) + store.GetRowCount(Table::kArchivedTombstones);
}

bool RecordStore::TryLoadRow(const Key& key) {
  return std::ranges::all_of(kRecordTables, [&](Table table) { return store_.TryLoadRow(table, key); });
}

void RecordStore::Put(const Key& key, KeyState& state, std::string_view row, bool is_archived) {
  const bool changes_table = state.version.HasRecord() && state.is_archived != is_archived;
  if (changes_table) Erase(key, state);
  store_.InsertOrReplace(GetTable(is_archived), key, row, state.version.HasRecord() && !changes_table);
  if (std::exchange(state.is_archived, is_archived) && !is_archived) {
    CountBranch("archived tombstone overwritten");
    for (ActiveScan& scan : scans_) {
      if (scan.range.Contains(key)) scan.restored_rows.push_back({key, std::string(row)});
    }
  }
}

void RecordStore::Erase(const Key& key, const KeyState& state) {
  store_.Erase(GetTable(state.is_archived), key);
}

Task<std::vector<Row>> RecordStore::Scan(KeyRange range, size_t row_limit, size_t byte_limit) {
  ActiveScan scan{{}, range};
  scans_.push_back(scan);
  std::vector<Row> rows = co_await store_.ScanBytes(Table::kRecords, range, row_limit, byte_limit);
  if (store_.GetRowCount(Table::kArchivedTombstones) == 0 && scan.restored_rows.empty()) co_return rows;
  if (const std::optional<Key> last_key = FindLimitKey(rows, row_limit, byte_limit)) range.end = *last_key;
  std::vector<Row> archived;
  if (range.end.empty() || range.begin < range.end)
    archived = co_await store_.ScanBytes(Table::kArchivedTombstones, range, row_limit, byte_limit);
  const std::optional<Key> last_key = FindLimitKey(archived, row_limit, byte_limit);
  for (Row& row : scan.restored_rows) {
    if (range.Contains(row.key)) archived = MergeRows(std::move(archived), {std::move(row)});
  }
  rows = MergeRows(std::move(rows), std::move(archived));
  if (last_key) rows.erase(std::ranges::upper_bound(rows, *last_key, {}, &Row::key), rows.end());
  rows.resize(std::min(rows.size(), row_limit));
  co_return rows;
}

}  // namespace mendfs
