// The large transfers of repair, compaction and scrubbing. Each holds a permit of the background budget. On a
// busy, slow disk a pause follows it, so that a call waits for few of them, although it may need ten accesses
// in a row. See journal/blob-stream.md.
#pragma once

#include <memory>

#include "server/storage/background_budget.h"
#include "server/storage/segment_reader.h"

namespace mendfs {

class BulkIo {
 public:
  // A hard disk then spends a sixth of its time on the seek, and a request waits up to 50 ms.
  static constexpr uint64_t kTransferBytes = uint64_t{6} << 20U;

  BulkIo(Scheduler& scheduler, Volume& volume, BackgroundBudget& budget)
      : scheduler_(scheduler), volume_(volume), budget_(budget) {}

  // See Volume::RunJob. `job` transfers about `byte_count`.
  template <typename Job>
  Task<std::invoke_result_t<Job>> RunTransfer(WorkQueue queue, uint64_t byte_count, Job job) {
    const DiskPermit permit = co_await budget_.AcquireDisk(byte_count);
    if (scheduler_.GetTime() < pause_end_time_) co_await scheduler_.SleepUntil(pause_end_time_);
    const TimePoint start_time = scheduler_.GetTime();
    auto result = co_await volume_.RunJob(queue, std::move(job));
    StartPause(scheduler_.GetTime() - start_time);
    co_return result;
  }

  // Moves the window of `reader` to the batches that start in [begin, end). The next use of the reader meets
  // any error again.
  Task<> LoadBatches(WorkQueue queue, std::shared_ptr<SegmentReader> reader, uint64_t begin, uint64_t end);

 private:
  void StartPause(Duration transfer_duration);

  Scheduler& scheduler_;
  Volume& volume_;
  BackgroundBudget& budget_;
  TimePoint pause_end_time_ = TimePoint::min();
};

}  // namespace mendfs
