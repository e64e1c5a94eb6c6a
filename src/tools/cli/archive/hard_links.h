// Makes two names of a copy one file if, and only if, they are one file in the source. Names that the
// destination cannot link, across projects or file systems, become separate copies.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>
#include <vector>

#include "base/scheduler.h"
#include "base/task.h"
#include "tools/cli/archive/file_metadata.h"

namespace mendfs {

// The destination of one name.
struct CopiedFile {
  CopyAction action = CopyAction::kSkip;
  uint64_t file_id = 0;
  std::string path;  // For `get -a`: relative to the destination's top directory.
  uint64_t file_system_id = 0;
};

// It is thread-safe.
class HardLinks {
 public:
  using CopyFunction = std::function<Task<Result<CopiedFile>>()>;
  using LinkFunction = std::function<Task<Result<CopyAction>>(const CopiedFile&)>;

  // Calls `link` with each earlier copy of the source file, until that does not fail with EXDEV. Without one,
  // calls `copy`.
  Task<Result<CopyAction>> CopyOrLink(Scheduler& scheduler, const FileMetadata& source, CopyFunction copy,
                                      LinkFunction link);
  // Like ChooseCopyAction. A destination that has been kept for another source file is replaced.
  CopyAction ChooseAction(const FileMetadata& source, const std::optional<FileMetadata>& destination,
                          const Credentials& credentials);

 private:
  struct LinkedFile {
    uint32_t remaining_name_count = 0;
    std::vector<CopiedFile> copies;
    bool is_being_copied = false;
    // The sessions of two threads would preempt each other on the inode.
    const Scheduler* linking_thread = nullptr;
    size_t running_link_count = 0;
  };
  using FileKey = std::pair<uint64_t, uint64_t>;  // The file system and the file id.
  // With the size and the time, because a local inode number may be reused during the copy.
  using SourceKey = std::tuple<FileKey, uint64_t, WallTime>;

  std::shared_ptr<LinkedFile> CountName(const FileMetadata& source);
  // Returns nothing if the caller has to make the copy with this index.
  Task<std::optional<CopiedFile>> WaitForTurn(Scheduler& scheduler, LinkedFile& file, size_t copy_index);

  std::mutex mutex_;  // Guards the following, and each LinkedFile.
  absl::flat_hash_map<SourceKey, std::shared_ptr<LinkedFile>> linked_files_;
  absl::flat_hash_map<FileKey, FileKey> sources_of_destinations_;  // For those with several links.
};

}  // namespace mendfs
