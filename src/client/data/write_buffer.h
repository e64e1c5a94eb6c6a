// Write-behind: joins consecutive writes, and applies the writes of each file in order in the background.
// The other operations do not see buffered writes, so their callers must call Flush or FindUnsentWrite first.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/operations.h"

namespace mendfs {

// One open file description.
struct BufferedWriter {
  FileId file_id = 0;
  FileId project_id = 0;         // Of the file, at the open.
  bool follows_failure = false;  // It was opened after a write to the file had failed.
  // The first failure. It is permanent, and the later writes of this writer are discarded.
  Result<> result;
};

// The joined writes that are the only difference between a file and its stored version.
struct UnsentWrite {
  uint64_t revision = 0;  // While it stays the same, the buffer neither adds nor sends a byte of the file.
  uint64_t offset = 0;
  std::string_view bytes;  // Valid while the revision stays the same.
  WallTime time = 0;
};

class WriteBuffer {
 public:
  explicit WriteBuffer(Session& session) : session_(session), write_finished_(session.scheduler) {}

  // False if the write may fail for a lack of space or quota, which its caller should learn at once.
  bool HasSpaceFor(const BufferedWriter& writer, size_t byte_count) const;
  // Copies `bytes` at once. The caller should then await WaitForSpace. Fails with an earlier write's error.
  // REQUIRES: at most kMaxAtomicBytes, and a Flush between writes under different locks.
  Result<> AddWrite(const std::shared_ptr<BufferedWriter>& writer, const Credentials& credentials,
                    uint64_t offset, std::string_view bytes, const LockFence& fence);
  // A file waits only for its own writes, because another one's set may have no quorum.
  Task<> WaitForSpace(FileId file_id);

  bool IsEmpty() const { return files_.empty(); }
  bool HasWrites(FileId file_id) const { return files_.contains(file_id); }
  // Returns when every write to the file that was added before the call is durable or has failed. Fails
  // only if the call is interrupted in an outage.
  Task<Result<>> Flush(FileId file_id);
  Task<> FlushAll();
  // Like Flush, but leaves a last write that others can still join. Fails like Flush.
  Task<Result<>> FlushSealedWrites(FileId file_id);
  // Empty unless the file has exactly one write, which is unconditional and has not been sealed.
  std::optional<UnsentWrite> FindUnsentWrite(FileId file_id) const;

  // The failure of a write outlives its descriptor, until ForgetFailure.
  bool HasLostWrite(FileId file_id) const { return failures_.contains(file_id); }
  void RecordFailure(FileId file_id, int error_code);
  // Fails with that error, unless another client has since written the file from its start.
  // REQUIRES: HasLostWrite.
  Task<Result<>> CheckIsRewritten(FileId file_id);
  // For a file that is being written again.
  void ForgetFailure(FileId file_id) { failures_.erase(file_id); }

 private:
  struct PendingWrite {
    std::shared_ptr<BufferedWriter> writer;
    uint32_t user_id = 0;
    LockFence fence;
    uint64_t offset = 0;
    std::string bytes;
    TimePoint deadline;
    bool is_sealed = false;  // Takes no more bytes.
  };

  struct Failure {
    int error_code = 0;
    Clock clock = 0;
  };

  struct File {
    explicit File(Scheduler& scheduler) : sealed(scheduler) {}

    std::deque<PendingWrite> writes;  // The first one may be in flight.
    uint64_t finished_count = 0;
    uint64_t revision = 0;
    WallTime write_time = 0;
    Signal sealed;
  };

  static void SealLastWrite(File& file);
  Task<Result<>> WaitForWrites(FileId file_id, std::shared_ptr<File> file, size_t write_count);
  Task<> ApplyWrites(FileId file_id, std::shared_ptr<File> file);

  Session& session_;
  absl::flat_hash_map<FileId, std::shared_ptr<File>> files_;
  absl::flat_hash_map<FileId, Failure> failures_;
  size_t buffered_bytes_ = 0;
  uint64_t revision_count_ = 0;
  Signal write_finished_;
  TaskScope tasks_;
};

}  // namespace mendfs
