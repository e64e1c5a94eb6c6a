// Group commit: collects mutations into batches, and writes and syncs one batch at a time.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/scheduler.h"
#include "server/storage/failure_latch.h"
#include "server/storage/log_format.h"
#include "server/storage/recovery.h"

namespace mendfs {

class LogWriter {
 public:
  // Takes the cursor and the files of `store`, and keeps its segment table and its watermark current.
  LogWriter(Scheduler& scheduler, Volume& volume, FailureLatch& failure, RecoveredStore& store);

  void AppendRecord(const LogRecord& record);
  // A record must follow before the next suspension.
  Fragment AppendFragment(std::string_view key, BlobBytes bytes) {
    return open_.AddFragment(key, std::move(bytes));
  }
  // Returns null if the fragment is on the disk.
  const BlobBytes* FindUnwrittenFragment(const FragmentLocation& location) const;

  // These two end the open batch, so only a background task of the store may call them.
  // Returns the cursor of the next batch.
  LogCursor SealBatch();
  void EndSegment();
  // See Store::StartSync.
  void StartSync();
  // See Store::SealLog.
  Task<> SealTail();

  // Back-pressure: waits this long before each write.
  void SetWriteDelay(Duration delay) {
    if (std::exchange(write_delay_, delay) > Duration::zero() && delay == Duration::zero())
      write_possible_.NotifyOne();
  }
  // Starts no write until the task is cancelled.
  Task<> PauseWrites();

  // After ENOSPC the log waits for the blocks of this extent. One of size 0 is a segment to be created.
  std::optional<SegmentExtent> GetMissingExtent() const { return missing_extent_; }
  // Repeats the step that has failed for GetMissingExtent. A second ENOSPC fails the store.
  void RetryMissingExtent();

  // That of the oldest batch that is not durable. The log has opened no segment after its successor.
  SegmentNumber GetWrittenSegment() const;
  SegmentNumber GetCurrentSegment() const { return open_.GetCursor().segment; }
  LogPosition GetPosition() const { return open_.GetCursor().position - (open_.IsEmpty() ? 1 : 0); }
  LogPosition GetDurablePosition() const { return durable_position_; }
  SyncLatency GetSyncLatency() const;
  uint64_t GetSyncCount() const { return sync_count_; }
  // Since the store was opened.
  uint64_t GetWrittenBytes() const { return written_bytes_; }
  uint64_t GetAppendedBytes() const { return sealed_bytes_ + GetOpenBytes(); }
  uint64_t GetOpenBytes() const { return open_.IsEmpty() ? 0 : open_.GetHeader().GetBatchSize(); }

  Task<> WaitUntilDurable(LogPosition position);
  Waiter WaitForSync(TimePoint deadline) { return batch_synced_.Wait(deadline); }
  // Resumes once GetWrittenBytes reaches `byte_count`, an extent becomes missing, or at `deadline`. Only one
  // task may wait.
  Waiter WaitForWrittenBytes(uint64_t byte_count, TimePoint deadline);

 private:
  struct SealedBatch {
    std::string_view Encode(uint64_t store_id);

    Batch batch;
    std::shared_ptr<AlignedBuffer> buffer;
    EncodedBatch encoded;  // Empty until Encode.
  };

  void QueueOpenBatch();
  void RecordSyncTime();
  bool ShouldSeal() const;
  Task<> SealBatches();
  Task<> WriteBatches();
  Task<Result<>> WriteBatch(std::shared_ptr<SealedBatch> sealed);
  Task<> EncodeAhead(std::shared_ptr<SealedBatch> sealed);
  Task<> PrepareNextSegment(SegmentNumber number);
  Task<> WaitForExtent(SegmentExtent extent);
  void AssignBuffer(SealedBatch& sealed);

  Scheduler& scheduler_;
  Volume& volume_;
  FailureLatch& failure_;
  SegmentTable& segments_;
  Watermark& watermark_;
  LogParity& parity_;
  Superblock superblock_;
  Batch open_;
  std::deque<std::shared_ptr<SealedBatch>> sealed_;  // The first is being written.
  std::vector<std::shared_ptr<AlignedBuffer>> free_buffers_;
  std::shared_ptr<SegmentFile> current_file_;
  std::shared_ptr<SegmentFile> next_file_;  // Null while it is being created.
  LogPosition durable_position_;
  uint64_t sync_count_ = 0;
  uint64_t sealed_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t awaited_bytes_ = 0;
  size_t pause_count_ = 0;
  Duration write_delay_{};
  TimePoint write_start_;  // When the first sealed batch became the first.
  Duration peak_latency_{};
  TimePoint peak_time_ = scheduler_.GetTime();
  bool is_tail_sealed_ = true;  // The newest sealed batch is empty.
  std::optional<SegmentExtent> missing_extent_;
  Signal extent_retried_{scheduler_};
  Signal seal_needed_;
  Signal write_possible_;
  Signal batch_synced_;
  Signal awaited_bytes_written_{scheduler_};
  // By the parity of the position, so that a sync does not wake those who wait for the next batch.
  std::array<Signal, 2> position_synced_;
  TaskScope tasks_;
};

}  // namespace mendfs
