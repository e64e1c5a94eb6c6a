// Reads a table through its overlays and the index.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "storage/failure_latch.h"
#include "storage/prefetched_rows.h"
#include "storage/store_state.h"

namespace mendfs {

// An error of the index fails the store and reads as absence.
class TableReader {
 public:
  TableReader(Scheduler& scheduler, Volume& volume, Index& index, FailureLatch& failure, StoreState& state)
      : scheduler_(scheduler), volume_(volume), index_(index), failure_(failure), state_(state) {}

  std::optional<std::string> Get(TableId table, std::string_view key);
  Task<std::vector<Row>> Scan(TableId table, KeyRange range, size_t row_limit, size_t byte_limit = SIZE_MAX);
  Task<PrefetchHandle> Prefetch(std::vector<TableId> tables, std::vector<std::string> keys);
  Task<std::optional<IndexGeneration>> RunRepairJob(std::function<void(IndexReader)> job);

  // Removes the frozen overlays, which the index now holds.
  void DropFrozenOverlays();
  // While this is unchanged, what the index returned is current for the keys that no overlay has.
  IndexGeneration GetIndexGeneration() const { return index_generation_; }

 private:
  bool HasRowsBelowActive(TableId table) const;
  Task<IndexPage> ScanIndex(TableId table, const TableLayers& layers, KeyRange range, size_t row_limit,
                            ScanMode mode);

  Scheduler& scheduler_;
  Volume& volume_;
  Index& index_;
  FailureLatch& failure_;
  StoreState& state_;
  IndexGeneration index_generation_ = 0;
  PrefetchedRows::List prefetched_;  // Of the current generation, the most recently used first.
  // The overlays hide every row of the index before this key. Scans start here, so that a table that is
  // erased in key order does not make each of them skip all the erased rows again.
  std::array<std::string, kTableIdLimit> index_floors_;
};

}  // namespace mendfs
