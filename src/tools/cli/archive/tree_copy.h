// Walks a tree for `put -a` or `get -a`, and spreads its directories and batches of files over a SessionPool.
// See journal/archive-copies.md.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "tools/cli/archive/archive_state.h"

namespace mendfs {

// Larger files are copied in jobs of their own, of which fewer run at once.
inline constexpr uint64_t kMaxBatchedFileBytes = uint64_t{256} << 10U;

// The names that a batch has left to the walk.
struct DeferredNames {
  std::vector<std::string> directories;
  std::vector<std::string> large_files;
};

// A source directory and its existing destination. Calls run on any thread of the pool, with that thread's
// client. Errors name their path.
class DirectoryCopy {
 public:
  virtual ~DirectoryCopy() = default;

  // An empty result ends the listing. REQUIRES: no concurrent call of this function.
  virtual Task<Result<std::vector<std::string>>> ListNextNames(FileClient& client) = 0;
  // Reports each file's outcome to the ArchiveState. Skips a name that has disappeared.
  virtual Task<DeferredNames> CopyFiles(FileClient& client, std::span<const std::string> names,
                                        bool defers_large_files) = 0;
  // Returns null if the name has disappeared.
  virtual Task<Result<std::unique_ptr<DirectoryCopy>>> OpenSubdirectory(FileClient& client,
                                                                        std::string name) = 0;
  // Sets the destination's metadata. REQUIRES: all other calls, and those of the subdirectories, have ended.
  virtual Task<Result<>> Finish(FileClient& client) = 0;
};

// Copies everything below `directory`, and reports the failures to `state`.
Task<Result<>> CopyTree(FileClient& client, ArchiveState& state, DirectoryCopy& directory);

}  // namespace mendfs
