// Copies of rows of the index, which keep the scheduler's thread from waiting for the disk.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "server/storage/overlay.h"

namespace mendfs {

// A copy shows the row as it is below the overlays, and each checkpoint updates it.
class PinnedRows {
 public:
  struct Copy {
    void Load(std::optional<std::string> row) {
      value = std::move(row);
      is_loaded = true;
    }

    std::optional<std::string> value;
    uint32_t pin_count = 0;
    bool is_loaded = false;
  };
  using CopyMap = absl::node_hash_map<std::string, Copy>;

  // Keeps its copies until it is cleared or destroyed.
  class PinList {
   public:
    explicit PinList(std::shared_ptr<PinnedRows> rows) : rows_(std::move(rows)) {}
    PinList(const PinList&) = delete;
    PinList& operator=(const PinList&) = delete;
    ~PinList() { Clear(); }

    Copy& Add(TableId table, const std::string& key);
    void Clear();
    bool IsEmpty() const { return pins_.empty(); }

   private:
    std::shared_ptr<PinnedRows> rows_;
    std::vector<std::pair<TableId, CopyMap::value_type*>> pins_;
  };

  // Requests read and write these small tables at points where they cannot wait, so all their rows are
  // copied.
  static constexpr std::array kResidentTables{Table::kMetadata, Table::kDeferredKeys, Table::kChangedShards};
  static bool IsResident(TableId table);

  // Blocks.
  Result<> LoadResidentTables(Index& index);
  // Returns null if only the index knows the row.
  const std::optional<std::string>* Find(TableId table, std::string_view key) const;
  // The index now holds the changes of `overlay`.
  void ApplyCheckpoint(TableId table, const Overlay& overlay);
  void ApplyIngestion(const RowRun& run);

 private:
  std::array<CopyMap, kTableIdLimit> copies_;
};

}  // namespace mendfs
