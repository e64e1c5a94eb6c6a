// Reads a table through its overlays and the index.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "server/storage/failure_latch.h"
#include "server/storage/pinned_rows.h"
#include "server/storage/read_progress.h"
#include "server/storage/store_state.h"

namespace mendfs {

// An error of the index fails the store and reads as absence.
class TableReader {
 public:
  TableReader(Scheduler& scheduler, Volume& volume, Index& index, FailureLatch& failure, StoreState& state,
              std::shared_ptr<PinnedRows> pinned_rows);

  std::optional<std::string> Get(TableId table, std::string_view key);
  Task<std::vector<Row>> Scan(TableId table, KeyRange range, size_t row_limit, size_t byte_limit = SIZE_MAX);
  // See Store for these three.
  bool TryLoadRow(TableId table, std::string_view key);
  Task<RowPins> PinRows(std::vector<RowKey> rows);
  void ForbidBlockingReads() { are_blocking_reads_forbidden_ = true; }
  uint64_t GetBlockingReadCount() const { return blocking_read_count_; }

  // Runs `job`, which reads the disk. A background task never occupies the threads of foreground reads.
  template <typename Job>
  Task<std::invoke_result_t<Job>> RunRead(WorkQueue foreground_queue, Job job) {
    if (scheduler_.GetPriority() != TaskPriority::kForeground)
      co_return co_await volume_.RunJob(WorkQueue::kRepair, std::move(job));
    read_progress_.BeginRead();
    const absl::Cleanup end_read = [this] { read_progress_.EndRead(); };
    co_return co_await volume_.RunJob(foreground_queue, std::move(job));
  }
  Duration GetReadStall() const { return read_progress_.GetStall(); }
  Task<std::optional<IndexGeneration>> RunRepairJob(std::function<void(IndexReader)> job);

  // Removes the frozen overlays, which the index now holds.
  void DropFrozenOverlays();
  // Follows it for each run of that checkpoint.
  void ShowIngestedRows(const RowRun& run);
  // While this is unchanged, what the index returned is current for the keys that no overlay has.
  IndexGeneration GetIndexGeneration() const { return index_generation_; }

 private:
  bool HasRowsBelowActive(TableId table) const;
  Task<> ReleaseTransientPins();
  Task<IndexPage> ScanIndex(TableId table, const TableLayers& layers, KeyRange range, size_t row_limit,
                            ScanMode mode);

  Scheduler& scheduler_;
  Volume& volume_;
  Index& index_;
  FailureLatch& failure_;
  StoreState& state_;
  IndexGeneration index_generation_ = 0;
  std::shared_ptr<PinnedRows> pinned_rows_;
  PinnedRows::PinList transient_pins_{pinned_rows_};                               // Of TryLoadRow.
  absl::flat_hash_map<const PinnedRows::Copy*, CompletionSignal*> running_reads_;  // Of the foreground.
  Signal transient_pin_added_{scheduler_};
  ReadProgress read_progress_{scheduler_};
  bool are_blocking_reads_forbidden_ = false;
  uint64_t blocking_read_count_ = 0;
  // The overlays hide every row of the index before this key. Scans start here, so that a table that is
  // erased in key order does not make each of them skip all the erased rows again.
  std::array<std::string, kTableIdLimit> index_floors_;
  TaskScope tasks_;
};

}  // namespace mendfs
