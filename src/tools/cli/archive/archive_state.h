// What the threads of one `put -a` or `get -a` share: counts, failures and hard links. It is thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "tools/cli/archive/hard_links.h"
#include "tools/cli/archive/lost_data.h"
#include "tools/cli/file_client.h"
#include "tools/cli/local_destination.h"

namespace mendfs {

class ArchiveState {
 public:
  // `command_client` shows the progress.
  explicit ArchiveState(FileClient& command_client) : command_client_(command_client) {}

  void CountFile(CopyAction action);
  void CountBytes(uint64_t byte_count) { command_client_.transferred_bytes += byte_count; }
  void CountRemovedNames(uint64_t name_count) { removed_name_count_ += name_count; }
  // Prints the error, which names its path. One that would recur for other files stops the copy.
  void ReportFailure(const Error& error);
  bool IsStopped() const { return stop_code_ != 0; }
  bool IsStoppedByOutage() const { return stop_code_ == EROFS; }

  // Prints the counts. Fails if a failure has been reported.
  Result<> PrintSummary() const;

  HardLinks hard_links;
  DestinationSync destination_sync;  // For `get -a`.
  LostDataDetector lost_data;        // This and the next member are for `put -a`.
  // The removed names of a backup that are copied nevertheless. See archive/removed_names.h.
  std::optional<WallTime> min_removal_time;

 private:
  FileClient& command_client_;
  std::array<std::atomic<uint64_t>, 3> file_counts_{};  // By CopyAction.
  std::atomic<uint64_t> failure_count_ = 0;
  std::atomic<int> stop_code_ = 0;
  std::atomic<uint64_t> removed_name_count_ = 0;
};

}  // namespace mendfs
