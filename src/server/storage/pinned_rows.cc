#include "server/storage/pinned_rows.h"

#include <algorithm>

namespace mendfs {
namespace {

// Debian's abseil has a string_view of its own.
absl::string_view ConvertKey(std::string_view key) { return {key.data(), key.size()}; }

}  // namespace

PinnedRows::Copy& PinnedRows::PinList::Add(TableId table, const std::string& key) {
  CopyMap::value_type& node = *rows_->copies_[table].try_emplace(key).first;
  ++node.second.pin_count;
  pins_.emplace_back(table, &node);
  return node.second;
}

void PinnedRows::PinList::Clear() {
  for (const auto& [table, node] : pins_) {
    CopyMap& copies = rows_->copies_[table];
    if (--node->second.pin_count == 0) copies.erase(copies.find(node->first));
  }
  pins_.clear();
}

bool PinnedRows::IsResident(TableId table) { return std::ranges::count(kResidentTables, Table{table}) != 0; }

Result<> PinnedRows::LoadResidentTables(Index& index) {
  for (const Table table : kResidentTables) {
    ASSIGN_OR_RETURN(IndexPage page, index.Scan(static_cast<char>(table), {}, SIZE_MAX, ScanMode::kUncached));
    for (Row& row : page.rows) copies_[static_cast<TableId>(table)][row.key].Load(std::move(row.value));
  }
  return {};
}

const std::optional<std::string>* PinnedRows::Find(TableId table, std::string_view key) const {
  static const std::optional<std::string> kAbsentRow;
  const CopyMap& copies = copies_[table];
  const auto copy = copies.empty() ? copies.end() : copies.find(ConvertKey(key));
  if (copy == copies.end()) return IsResident(table) ? &kAbsentRow : nullptr;
  return copy->second.is_loaded ? &copy->second.value : nullptr;
}

void PinnedRows::ApplyIngestion(const RowRun& run) {
  for (auto& [key, copy] : copies_[static_cast<TableId>(run.table)]) {
    const auto row =
        std::ranges::lower_bound(run.rows, key, std::less(), [](const auto& each) { return each.first; });
    if (row != run.rows.end() && row->first == key) copy.Load(std::string(row->second));
  }
}

void PinnedRows::ApplyCheckpoint(TableId table, const Overlay& overlay) {
  CopyMap& copies = copies_[table];
  if (IsResident(table)) {
    overlay.VisitEntries([&](const Overlay::Entry& entry) {
      if (entry.is_erased) {
        copies.erase(ConvertKey(entry.GetKey()));
      } else {
        copies[ConvertKey(entry.GetKey())].Load(std::string(entry.GetValue()));
      }
    });
    return;
  }
  for (auto& [key, copy] : copies) {
    if (const Overlay::Entry* entry = overlay.Find(HashedKey(key))) copy.Load(entry->CopyRow());
  }
}

}  // namespace mendfs
