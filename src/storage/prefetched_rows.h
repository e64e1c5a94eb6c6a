// The result of a batch of index lookups.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "storage/disk.h"
#include "storage/log_format.h"

namespace mendfs {

class PrefetchedRows : public AutoUnlinkHook {
 public:
  using List = IntrusiveList<PrefetchedRows>;

  // Looks up each key in each table, so it belongs in a job. A key whose lookup fails is left out.
  PrefetchedRows(Index& index, std::vector<TableId> tables, std::vector<std::string> keys)
      : tables_(std::move(tables)), keys_(std::move(keys)), rows_(tables_.size() * keys_.size()) {
    first_rows_.reserve(keys_.size());
    auto row = rows_.begin();
    for (const std::string& key : keys_) {
      const auto first_row = row;
      bool is_complete = true;
      for (const TableId table : tables_) {
        Result<std::optional<std::string>> result = index.Get(static_cast<char>(table), key);
        is_complete &= result.has_value();
        *row++ = std::move(result).value_or(std::nullopt);
      }
      if (is_complete) first_rows_.emplace(key, &*first_row);
    }
  }

  // Returns null if the lookup was not part of the batch.
  const std::optional<std::string>* Find(TableId table, std::string_view key) const {
    const auto table_position = std::ranges::find(tables_, table);
    if (table_position == tables_.end()) return nullptr;
    const auto first_row = first_rows_.find(key);
    return first_row == first_rows_.end() ? nullptr : first_row->second + (table_position - tables_.begin());
  }

 private:
  std::vector<TableId> tables_;
  std::vector<std::string> keys_;
  std::vector<std::optional<std::string>> rows_;  // By key, then by table.
  absl::flat_hash_map<std::string_view, const std::optional<std::string>*> first_rows_;
};

}  // namespace mendfs
