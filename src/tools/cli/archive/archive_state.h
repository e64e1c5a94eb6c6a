// What the threads of one `put -a` or `get -a` share: counts, failures and hard links. It is thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>

#include "tools/cli/archive/file_metadata.h"
#include "tools/cli/file_client.h"

namespace mendfs {

// The destination of one name.
struct CopiedFile {
  CopyAction action = CopyAction::kSkip;
  uint64_t file_id = 0;
  std::string path;  // For `get -a`: relative to the destination's top directory.
};

class ArchiveState {
 public:
  // `command_client` shows the progress.
  explicit ArchiveState(FileClient& command_client) : command_client_(command_client) {}

  // Calls `copy` for the first name of the source file, and `link` with its result for each further one.
  Task<Result<CopyAction>> CopyOrLink(Scheduler& scheduler, const FileMetadata& source,
                                      std::function<Task<Result<CopiedFile>>()> copy,
                                      std::function<Task<Result<CopyAction>>(const CopiedFile&)> link);

  void CountFile(CopyAction action);
  void CountBytes(uint64_t byte_count) { command_client_.transferred_bytes += byte_count; }
  // Prints the error, which names its path. One that would recur for other files stops the copy.
  void ReportFailure(const Error& error);
  bool IsStopped() const { return stop_code_ != 0; }
  bool IsStoppedByOutage() const { return stop_code_ == EROFS; }

  // Prints the counts. Fails if a failure has been reported.
  Result<> PrintSummary() const;

 private:
  struct LinkedFile {
    uint32_t remaining_name_count = 0;
    std::optional<CopiedFile> copy;  // Empty while it is being made.
  };
  // With the size and the time, because a local inode number may be reused during the copy.
  using SourceKey = std::tuple<uint64_t, uint64_t, uint64_t, WallTime>;

  FileClient& command_client_;
  std::array<std::atomic<uint64_t>, 3> file_counts_{};  // By CopyAction.
  std::atomic<uint64_t> failure_count_ = 0;
  std::atomic<int> stop_code_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<SourceKey, LinkedFile> linked_files_;  // Guarded by mutex_.
};

}  // namespace mendfs
