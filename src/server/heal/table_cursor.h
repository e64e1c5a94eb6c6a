// Walks a table of the store in key order, one batch at a time.
#pragma once

#include <vector>

#include "base/key_order.h"
#include "server/storage/store.h"

namespace mendfs {

class TableCursor {
 public:
  TableCursor(Store& store, Table table, size_t batch_size, KeyRange range = {})
      : store_(store), table_(table), batch_size_(batch_size), range_(std::move(range)) {}

  bool IsAtEnd() const { return is_at_end_ || store_.GetRowCount(table_) == 0; }

  Task<std::vector<Row>> ReadBatch() {
    std::vector<Row> rows = co_await store_.Scan(table_, range_, batch_size_);
    is_at_end_ = rows.size() < batch_size_;
    if (!rows.empty()) range_.begin = GetSuccessorKey(rows.back().key);
    co_return rows;
  }

 private:
  Store& store_;
  Table table_;
  size_t batch_size_;
  KeyRange range_;
  bool is_at_end_ = false;
};

// Copies the `key` member of each item, or moves it out of a temporary.
template <typename Items>
std::vector<std::string> GetKeys(Items&& items) {
  std::vector<std::string> keys;
  keys.reserve(items.size());
  for (auto& item : items) {
    if constexpr (std::is_lvalue_reference_v<Items>) {
      keys.push_back(item.key);
    } else {
      keys.push_back(std::move(item.key));
    }
  }
  return keys;
}

}  // namespace mendfs
