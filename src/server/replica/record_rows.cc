// The methods of RecordTable that tell which rows of the store each access to a key needs, and load them.
#include <algorithm>

#include "server/replica/record_table.h"

namespace mendfs {

bool RecordTable::TryLoadRows(const Key& key, KeyAccess access) {
  if (const KeyState* state = states_.Find(key)) return TryLoadRows(key, *state, access);
  const auto try_load_row = [&](Table table) { return store_.TryLoadRow(table, key); };
  return std::ranges::all_of(kStateTables, try_load_row) && TryLoadRows(key, LoadState(key), access);
}

bool RecordTable::TryLoadRows(const Key& key, const KeyState& state, KeyAccess access) {
  if (access == KeyAccess::kState) return true;
  const bool has_value = !state.version.HasRecord() || !state.cached_value.empty() ||
                         (state.traits.is_orphan && orphan_records_.contains(key));
  if (!has_value && !record_store_.TryLoadRow(key)) return false;
  if (GetKind(key) == KeyKind::kGuard) {
    // UpdateShard loads the guard's state into the map.
    return store_.TryLoadRow(Table::kShards, key) &&
           (state.is_mapped || access == KeyAccess::kRead || TryLoadRows(key, KeyAccess::kState));
  }
  if (access == KeyAccess::kRead) return true;
  if (GetKind(key) == KeyKind::kEntry) {
    const Key guard_key = GetGuardKey(key);
    return store_.TryLoadRow(Table::kShards, guard_key) && TryLoadRows(guard_key, KeyAccess::kState);
  }
  return store_.TryLoadRow(Table::kAudits, key) &&
         (!state.traits.is_orphan || store_.TryLoadRow(Table::kUnsettled, key));
}

void RecordTable::ListRows(const Key& key, KeyAccess access, std::vector<RowKey>& rows) {
  for (const Table table : kStateTables) rows.push_back({table, key});
  if (access == KeyAccess::kState) return;
  if (GetKind(key) == KeyKind::kGuard) {
    rows.push_back({Table::kShards, key});
  } else if (access == KeyAccess::kChange && GetKind(key) == KeyKind::kEntry) {
    ListRows(GetGuardKey(key), KeyAccess::kRead, rows);
  } else if (access == KeyAccess::kChange) {
    rows.push_back({Table::kAudits, key});
    rows.push_back({Table::kUnsettled, key});
  }
}

Task<RowPins> RecordTable::PinRows(std::span<const Key> keys, KeyAccess access) {
  std::vector<RowKey> rows;
  for (const Key& key : keys) ListRows(key, access, rows);
  return store_.PinRows(std::move(rows));
}

Task<RowPins> RecordTable::LoadRows(const Key& key, KeyAccess access) {
  if (TryLoadRows(key, access)) co_return nullptr;
  co_return co_await PinRows({&key, 1}, access);
}

}  // namespace mendfs
