// Decides when to write a checkpoint, and writes it in the background.
#pragma once

#include <memory>

#include "server/storage/checkpoint.h"
#include "server/storage/space_monitor.h"
#include "server/storage/store_core.h"

namespace mendfs {

// Checkpoints bound the memory of the overlays and the length of replay, and release log segments.
class Checkpointer {
 public:
  Checkpointer(StoreCore& core, SpaceMonitor& space) : core_(core), space_(space) {}

  Task<> Run();
  // See Store::IngestRows.
  Task<> IngestRows(std::vector<RowRun> runs);

 private:
  uint64_t GetOverlayLimit() const { return std::max<uint64_t>(core_.options.memory_bytes / 8, 1); }
  bool IsCheckpointDue();
  Task<Result<>> WriteCheckpoint();
  Task<> WaitForIndexCompaction();
  Task<> CompactIndex();
  Task<Result<>> Commit(std::shared_ptr<Checkpoint> checkpoint);
  Task<> ApplyBackPressure();

  StoreCore& core_;
  SpaceMonitor& space_;
  std::vector<RowRun> queued_runs_;
  // Counted since the store was opened.
  uint64_t added_run_count_ = 0;
  uint64_t ingested_run_count_ = 0;
  Signal runs_ingested_{core_.scheduler};
  TaskScope releases_;
};

}  // namespace mendfs
