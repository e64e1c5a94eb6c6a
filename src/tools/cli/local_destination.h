// Where `get` writes. A name is only ever replaced by a complete copy. Every call blocks.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "tools/cli/local_file.h"

namespace mendfs {

struct LocalLocation {
  LocalFile directory;
  std::string name;
};

// Resolves a path from the command line as cp does: `source_name` in `path` if that is a directory.
Result<LocalLocation> ResolveLocalDestination(const std::filesystem::path& path,
                                              const std::string& source_name);

// Opens `path` if it is "-", a device, a FIFO or a link to a descriptor, such as /dev/stdout.
Result<std::optional<LocalFile>> OpenStreamDestination(const std::filesystem::path& path);

// Atomically replaces anything but a directory by the entry that `create` makes under a temporary name.
Result<> InstallEntry(const LocalLocation& location,
                      const std::function<Result<>(const std::string& name)>& create);
Result<> InstallSymlink(const LocalLocation& location, const std::string& target);

// Makes the names and the metadata of copies durable. It is thread-safe.
class DestinationSync {
 public:
  // Precedes the changes in `directory`, so that their write errors are reported.
  Result<> AddDirectory(const LocalFile& directory);
  Result<> SyncFileSystems() { return SyncEach(syncfs); }
  // Is cheaper on a busy machine, and suffices if the only change is one name of a PendingFile.
  Result<> SyncDirectory() { return SyncEach(fsync); }

 private:
  Result<> SyncEach(int (*sync_descriptor)(int));

  std::mutex mutex_;
  // One for each file system, or none if the caller may only write to the directory. Guarded by mutex_.
  std::map<dev_t, std::optional<LocalFile>> directories_;
};

// A regular file that gets its name at Commit. Destruction before that leaves the destination as it was.
class PendingFile {
 public:
  // Fails unless `location` is absent, or a writable regular file other than `source` on a mount.
  // As with cp, an existing file keeps its owner and permissions, and the umask applies to a new one.
  static Result<std::shared_ptr<PendingFile>> Create(LocalLocation location, const Attributes& source);

  // Only the caller may access the file. It replaces anything but a directory.
  static Result<std::shared_ptr<PendingFile>> CreatePrivate(LocalLocation location);

  explicit PendingFile(LocalLocation location) : location_(std::move(location)) {}
  PendingFile(const PendingFile&) = delete;
  ~PendingFile();

  const LocalFile& GetFile() const { return file_; }
  Result<> Commit();

 private:
  Result<> OpenTemporaryFile(mode_t permissions);

  LocalLocation location_;
  LocalFile file_;
  std::string temporary_name_;  // Empty while the file has no name.
};

}  // namespace mendfs
