#include "server/storage/checkpointer.h"

#include "base/test_hooks.h"
#include "server/storage/checkpoint.h"

namespace mendfs {
namespace {

constexpr uint64_t kMaxReplaySegmentCount = 8;
constexpr Duration kPollInterval = 1s;
constexpr Duration kBacklogPollInterval = 10ms;
// The overlay limit divided by this is the payload that a work table may carry.
constexpr uint64_t kCarryDivisor = 64;

}  // namespace

Task<> Checkpointer::Run() {
  while (!core_.failure.HasFailed()) {
    if (IsCheckpointDue()) core_.failure.Check(co_await WriteCheckpoint());
    co_await core_.log.WaitForSync(core_.scheduler.GetTime() + kPollInterval);
  }
}

Task<> Checkpointer::IngestRows(std::vector<RowRun> runs) {
  added_run_count_ += runs.size();
  std::ranges::move(runs, std::back_inserter(queued_runs_));
  if (!runs.empty()) core_.log.StartSync();  // Wakes Run.
  for (const uint64_t run_count = added_run_count_; ingested_run_count_ < run_count;)
    co_await runs_ingested_.Wait();
}

bool Checkpointer::IsCheckpointDue() {
  const uint64_t memory_bytes = core_.state.GetMemoryBytes();
  // The log holds the changes meanwhile.
  if (!space_.HasBlocksForCheckpoint()) return false;
  if (!queued_runs_.empty()) return true;
  const uint64_t segment_count =
      (core_.log.GetCurrentSegment() - core_.checkpoint_segment) / kSegmentNumberStep;
  if (memory_bytes >= GetOverlayLimit() || segment_count >= kMaxReplaySegmentCount) return true;
  if (segment_count > 0 && (space_.IsTight() || !core_.damaged_segments.empty())) return true;
  // Carried entries stay in memory, and must not make an idle store write checkpoints forever.
  const bool has_large_overlay =
      core_.state.tables[static_cast<TableId>(Table::kRecords)].active->GetMemoryBytes() >=
      GetOverlayLimit() / 16;
  return (segment_count > 0 || has_large_overlay) && core_.IsQuiescent();
}

Task<Result<>> Checkpointer::WriteCheckpoint() {
  CountBranch("store writes a checkpoint");
  const uint64_t memory_bytes = core_.state.GetMemoryBytes();
  const LogCursor cursor = core_.log.SealBatch();
  auto checkpoint = std::make_shared<Checkpoint>(core_.state, cursor, GetOverlayLimit() / kCarryDivisor,
                                                 std::exchange(queued_runs_, {}));
  co_await core_.log.WaitUntilDurable(cursor.position - 1);
  TaskScope back_pressure;
  back_pressure.Spawn(ApplyBackPressure());
  co_await WaitForIndexCompaction();
  if (space_.CouldBlockIndexCompaction(memory_bytes)) co_await CompactIndex();
  Result<> result;
  while (HasErrorCode(result = co_await Commit(checkpoint), ENOSPC)) {
    CountBranch("checkpoint waits for space");
    do {
      co_await core_.scheduler.Sleep(kPollInterval);
    } while (!space_.HasFreeBlocks());
  }
  CO_RETURN_IF_ERROR(result);
  back_pressure.CancelAll();
  core_.log.SetWriteDelay({});
  core_.budget.SetCheckpointLate(false);
  checkpoint->RestoreCarriedOverlays(core_.state);
  core_.checkpoint_segment = cursor.segment;
  if (space_.IsTight()) core_.segments_released.NotifyAll();
  core_.tables.DropFrozenOverlays();
  for (const RowRun& run : checkpoint->GetRuns()) {
    core_.tables.ShowIngestedRows(run);
    // RocksDB takes a damaged end of its MANIFEST for a torn write, and opens an earlier checkpoint.
    const auto table = static_cast<TableId>(run.table);
    core_.Mutate({RecordType::kCheckRowCount, table, {}, AsBytes(core_.state.totals.row_counts[table])});
  }
  ingested_run_count_ += checkpoint->GetRuns().size();
  runs_ingested_.NotifyAll();
  // Freeing the overlays takes milliseconds.
  releases_.Spawn(core_.volume.Execute(
      WorkQueue::kBackground, [checkpoint = std::move(checkpoint)]() mutable { checkpoint.reset(); }));
  co_return {};
}

// One more file in the index costs less than a disk that the log has filled.
Task<> Checkpointer::WaitForIndexCompaction() {
  const auto is_backlogged = [&index = core_.index] { return index.IsBacklogged(); };
  while (!space_.IsRunningOut() && co_await core_.volume.RunJob(WorkQueue::kBackground, is_backlogged)) {
    const TimePoint deadline = core_.scheduler.GetTime() + kBacklogPollInterval;
    while (!space_.IsRunningOut() && core_.scheduler.GetTime() < deadline)
      co_await core_.log.WaitForSync(deadline);
  }
}

// Changes that need no reserve add table files, and only a compaction frees the rows that they replace.
Task<> Checkpointer::CompactIndex() {
  CountBranch("index compacted before a checkpoint");
  co_await space_.WaitUntilLogHasBlocks();
  TaskScope pause;
  pause.Spawn(space_.PauseLogWhenRunningOut());
  co_await core_.volume.Execute(WorkQueue::kBackground, [&index = core_.index] { index.Compact(); });
}

Task<Result<>> Checkpointer::Commit(std::shared_ptr<Checkpoint> checkpoint) {
  co_await space_.WaitUntilLogHasBlocks();
  TaskScope pause;
  pause.Spawn(space_.PauseLogWhenRunningOut());
  auto commit = [&index = core_.index, checkpoint = std::move(checkpoint)] {
    return checkpoint->Commit(index);
  };
  co_return co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(commit));
}

Task<> Checkpointer::ApplyBackPressure() {
  while (true) {
    // Repair fills the overlays faster than requests do, so it waits first.
    core_.budget.SetCheckpointLate(core_.state.GetMemoryBytes() >= GetOverlayLimit());
    const double excess = static_cast<double>(core_.state.GetMemoryBytes()) / GetOverlayLimit() - 2;
    core_.log.SetWriteDelay(
        std::chrono::duration_cast<Duration>(std::max(excess, 0.0) * core_.options.back_pressure_delay));
    co_await core_.log.WaitForSync(kNoDeadline);
  }
}

}  // namespace mendfs
