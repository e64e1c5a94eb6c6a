#include "server/storage/log_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// A batch of this size is sealed even while the disk is busy, so that its encoding overlaps the write.
constexpr uint64_t kLargeBatchBytes = uint64_t{4} << 20U;
// Up to this size, encoding and submitting a batch costs the scheduler's thread about as much as a job does.
constexpr uint64_t kMaxSubmittedBatchBytes = uint64_t{128} << 10U;
// After a power cut, a zeroed sector in the last batch looks torn, so an idle log ends with an empty batch.
constexpr Duration kTailSealDelay = 100ms;
constexpr Duration kIdleBufferLifetime = 2s;
constexpr Duration kPeakLatencyHalfLife = 1s;
constexpr size_t kMaxReservedRecordBytes = size_t{256} << 10U;

}  // namespace

LogWriter::LogWriter(Scheduler& scheduler, Volume& volume, FailureLatch& failure, RecoveredStore& store)
    : scheduler_(scheduler),
      volume_(volume),
      failure_(failure),
      segments_(store.state.segments),
      watermark_(store.watermark),
      parity_(store.log_parity),
      superblock_(store.superblock),
      open_(store.cursor),
      current_file_(std::move(store.current_file)),
      next_file_(std::move(store.next_file)),
      durable_position_(store.cursor.position - 1),
      seal_needed_(scheduler),
      write_possible_(scheduler),
      batch_synced_(scheduler),
      position_synced_{Signal(scheduler), Signal(scheduler)} {
  tasks_.Spawn(SealBatches());
  tasks_.Spawn(WriteBatches());
}

void LogWriter::AppendRecord(const LogRecord& record) {
  open_.AddRecord(record);
  if (ShouldSeal()) seal_needed_.NotifyOne();
}

const BlobBytes* LogWriter::FindUnwrittenFragment(const FragmentLocation& location) const {
  for (const auto& sealed : sealed_) {
    if (const BlobBytes* bytes = sealed->batch.FindFragment(location)) return bytes;
  }
  return open_.FindFragment(location);
}

LogCursor LogWriter::SealBatch() {
  if (!open_.IsEmpty()) QueueOpenBatch();
  return open_.GetCursor();
}

void LogWriter::EndSegment() {
  open_.EndSegment();
  QueueOpenBatch();
}

void LogWriter::StartSync() {
  if (sealed_.empty() && !failure_.HasFailed()) QueueOpenBatch();
}

SyncLatency LogWriter::GetSyncLatency() const {
  const TimePoint now = scheduler_.GetTime();
  const int64_t half_life_count = std::min<int64_t>((now - peak_time_) / kPeakLatencyHalfLife, 63);
  return {.pending = sealed_.empty() ? Duration::zero() : now - write_start_,
          .recent = Duration(peak_latency_.count() >> half_life_count)};
}

void LogWriter::RecordSyncTime() {
  const SyncLatency latency = GetSyncLatency();
  write_start_ += latency.pending;
  if (latency.pending < latency.recent) return;
  peak_latency_ = latency.pending;
  peak_time_ = write_start_;
}

Task<> LogWriter::SealTail() {
  SealBatch();
  QueueOpenBatch();
  co_await WaitUntilDurable(GetPosition());
  if (!failure_.Check(watermark_.Finalize())) co_return;
  failure_.Check(
      co_await volume_.RunJob(WorkQueue::kLog, [&volume = volume_] { return volume.SyncWatermark(); }));
}

Task<> LogWriter::WaitUntilDurable(LogPosition position) {
  while (durable_position_ < position || failure_.HasFailed()) co_await position_synced_[position % 2].Wait();
}

Waiter LogWriter::WaitForWrittenBytes(uint64_t byte_count, TimePoint deadline) {
  awaited_bytes_ = byte_count;
  return awaited_bytes_written_.Wait(deadline);
}

Task<> LogWriter::PauseWrites() {
  ++pause_count_;
  const absl::Cleanup resume_writes = [this] {
    --pause_count_;
    write_possible_.NotifyOne();
  };
  co_await scheduler_.SleepUntil(kNoDeadline);
}

void LogWriter::RetryMissingExtent() {
  missing_extent_.reset();
  extent_retried_.NotifyAll();
}

Task<> LogWriter::WaitForExtent(SegmentExtent extent) {
  while (missing_extent_) co_await extent_retried_.Wait();
  CountBranch("log waits for blocks");
  missing_extent_ = extent;
  awaited_bytes_written_.NotifyOne();
  co_await extent_retried_.Wait();
}

SegmentNumber LogWriter::GetWrittenSegment() const {
  return (sealed_.empty() ? open_ : sealed_.front()->batch).GetCursor().segment;
}

std::string_view LogWriter::SealedBatch::Encode(uint64_t store_id) {
  if (encoded.bytes.empty()) encoded = batch.Encode(store_id, *buffer);
  return encoded.bytes;
}

void LogWriter::QueueOpenBatch() {
  const LogCursor cursor = open_.GetCursor();
  const uint64_t end = cursor.offset + open_.GetHeader().GetBatchSize();
  if (end >= superblock_.segment_bytes) open_.EndSegment();
  segments_.Extend(cursor.segment, end);
  is_tail_sealed_ = open_.IsEmpty();
  const BatchHeader header = open_.GetHeader();
  sealed_bytes_ += header.GetBatchSize();
  if (sealed_.empty()) write_start_ = scheduler_.GetTime();
  sealed_.push_back(std::make_shared<SealedBatch>(std::exchange(open_, Batch(cursor.GetSuccessor(header)))));
  open_.ReserveRecordBytes(std::min(size_t{2} * header.record_bytes, kMaxReservedRecordBytes));
  write_possible_.NotifyOne();
}

bool LogWriter::ShouldSeal() const {
  return !open_.IsEmpty() && (sealed_.empty() || GetOpenBytes() >= kLargeBatchBytes);
}

Task<> LogWriter::SealBatches() {
  while (!failure_.HasFailed()) {
    if (ShouldSeal()) {
      // The tasks that are ready join the batch. Waiting for the next turn would add one to every write.
      co_await scheduler_.SwitchPriority(TaskPriority::kForeground);
      SealBatch();
    } else if (!sealed_.empty() || (is_tail_sealed_ && free_buffers_.empty())) {
      co_await seal_needed_.Wait();
    } else if (is_tail_sealed_) {
      if (!co_await seal_needed_.Wait(scheduler_.GetTime() + kIdleBufferLifetime)) free_buffers_.clear();
    } else if (!co_await seal_needed_.Wait(scheduler_.GetTime() + kTailSealDelay)) {
      QueueOpenBatch();
    }
  }
}

Task<> LogWriter::WriteBatches() {
  TaskGroup encoding(scheduler_);
  while (true) {
    // A batch that ends its segment promises that the next segment exists.
    while (sealed_.empty() || pause_count_ > 0 ||
           (sealed_.front()->batch.GetHeader().ends_segment != 0 && !next_file_)) {
      co_await write_possible_.Wait();
    }
    // The end of the checkpoint also ends the delay, for which every reply waits.
    for (const TimePoint deadline = scheduler_.GetTime() + write_delay_;
         write_delay_ > Duration::zero() && scheduler_.GetTime() < deadline;)
      co_await write_possible_.Wait(deadline);
    co_await encoding.WaitForAll();
    if (failure_.HasFailed()) co_return;
    if (sealed_.size() > 1) encoding.Spawn(EncodeAhead(sealed_[1]));
    const std::shared_ptr<SealedBatch> sealed = sealed_.front();
    Result<> written = co_await WriteBatch(sealed);
    if (HasErrorCode(written, ENOSPC)) {
      const LogCursor cursor = sealed->batch.GetCursor();
      co_await WaitForExtent({cursor.segment, cursor.offset + sealed->batch.GetHeader().GetBatchSize()});
      written = co_await WriteBatch(sealed);
    }
    if (!failure_.Check(written) || failure_.HasFailed()) co_return;
    if (!failure_.Check(watermark_.Advance(durable_position_ + 1))) co_return;
    parity_.AddBatch(sealed->encoded.parity);
    RecordSyncTime();
    sealed_.pop_front();
    free_buffers_.push_back(std::move(sealed->buffer));
    ++durable_position_;
    ++sync_count_;
    written_bytes_ += sealed->encoded.bytes.size();
    if (written_bytes_ >= awaited_bytes_) awaited_bytes_written_.NotifyOne();
    position_synced_[durable_position_ % 2].NotifyAll();
    batch_synced_.NotifyAll();
    seal_needed_.NotifyOne();
    if (sealed->batch.GetHeader().ends_segment != 0) {
      current_file_ = std::move(next_file_);
      tasks_.Spawn(PrepareNextSegment(sealed->batch.GetCursor().segment + 2 * kSegmentNumberStep));
    }
  }
}

Task<Result<>> LogWriter::WriteBatch(std::shared_ptr<SealedBatch> sealed) {
  AssignBuffer(*sealed);
  const bool syncs = IsEnabled(SafetyRule::kAcknowledgeAfterSync);
  const uint64_t offset = sealed->batch.GetCursor().offset;
  const uint64_t size = sealed->batch.GetHeader().GetBatchSize();
  if (syncs && size <= kMaxSubmittedBatchBytes && current_file_->CanSubmit(offset, size)) {
    return current_file_->SubmitDurableWrite(offset, {sealed->buffer, sealed->Encode(superblock_.store_id)});
  }
  return volume_.RunJob(WorkQueue::kLog,
                        [sealed = std::move(sealed), file = current_file_, offset, syncs,
                         store_id = superblock_.store_id]() -> Result<> {
                          RETURN_IF_ERROR(file->Write(offset, sealed->Encode(store_id)));
                          return syncs ? file->Sync() : Result<>();
                        });
}

Task<> LogWriter::EncodeAhead(std::shared_ptr<SealedBatch> sealed) {
  AssignBuffer(*sealed);
  return volume_.Execute(
      WorkQueue::kForeground,
      [sealed = std::move(sealed), store_id = superblock_.store_id] { sealed->Encode(store_id); });
}

Task<> LogWriter::PrepareNextSegment(SegmentNumber number) {
  const auto open_segment = [&volume = volume_, number, size = superblock_.segment_bytes] {
    return volume.OpenSegment(number, size);
  };
  auto file = co_await volume_.RunJob(WorkQueue::kForeground, open_segment);
  if (HasErrorCode(file, ENOSPC)) {
    co_await WaitForExtent({.number = number});
    file = co_await volume_.RunJob(WorkQueue::kForeground, open_segment);
  }
  if (!failure_.Check(file)) co_return;
  next_file_ = std::move(*file);
  write_possible_.NotifyOne();
}

void LogWriter::AssignBuffer(SealedBatch& sealed) {
  if (sealed.buffer) return;
  if (free_buffers_.empty()) free_buffers_.push_back(std::make_shared<AlignedBuffer>());
  sealed.buffer = std::move(free_buffers_.back());
  free_buffers_.pop_back();
}

}  // namespace mendfs
