// Local files for `get` and `put`. Only a path from the command line is resolved by the kernel. Everything
// below it is reached through directory descriptors, one name at a time and never through a symbolic link,
// so the owner of a tree cannot redirect a copy. Every call blocks: use FileClient::RunBlocking.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "mendfs/types.h"

namespace mendfs {

WallTime GetModificationTime(const struct stat& status);

// An open file of any type. Copies share the descriptor. Errors name the path.
class LocalFile {
 public:
  // Follows symbolic links, unless `flags` has O_NOFOLLOW.
  static Result<LocalFile> OpenArgument(const std::filesystem::path& path, int flags);
  static Result<LocalFile> Duplicate(int descriptor, std::string description);

  int GetDescriptor() const { return state_->descriptor; }
  // A path in /proc that leads to this very file, even if it is a symbolic link.
  std::string GetDescriptorPath() const;
  Result<LocalFile> Reopen(int flags) const;
  // For messages only.
  const std::filesystem::path& GetPath() const { return state_->path; }
  // As of the open.
  const struct stat& GetStatus() const { return state_->status; }

  // Returns the byte count, which is short only at the end of the file.
  Result<size_t> Read(std::span<char> output) const;
  Result<> Write(std::string_view bytes) const;
  Result<> WriteAt(uint64_t offset, std::string_view bytes) const;
  // Moves the offset back by `byte_count`.
  Result<> Rewind(uint64_t byte_count) const;
  // Fails with EIO if this is a regular file whose size or modification time has changed since the open.
  Result<> CheckUnmodified() const;
  tl::unexpected<Error> MakeModifiedError() const;

  // The following need a directory, and fail with EINVAL unless `name` is a single component.
  Result<> CheckName(const std::string& name) const;
  Result<std::vector<std::string>> ListNames() const;
  // Returns nothing if the name is absent.
  Result<std::optional<struct stat>> FindEntry(const std::string& name) const;
  Result<LocalFile> OpenEntry(const std::string& name, int flags, mode_t permissions = 0) const;
  // Opens a regular file or a directory for reading, and a symbolic link for ReadSymlink.
  Result<LocalFile> OpenSource(const std::string& name) const;
  // Creates the directory if it is absent, and opens it.
  Result<LocalFile> MakeDirectory(const std::string& name, mode_t permissions,
                                  bool* is_created = nullptr) const;
  // Unlinks anything but a directory. The name may be absent.
  Result<> RemoveEntry(const std::string& name) const;
  Result<> ClearModeBits(mode_t bits) const;

  // REQUIRES: OpenSource has opened a symbolic link.
  Result<std::string> ReadSymlink() const;

  // Converts the return value of a system call on this file, or on its entry `name`, and errno.
  Result<> CheckCall(int64_t return_value, const std::string& name = {}) const;

 private:
  struct State {
    ~State();

    int descriptor = -1;
    std::filesystem::path path;
    struct stat status{};
  };

  // Takes errno as the cause if `descriptor` is negative.
  static Result<LocalFile> Adopt(int descriptor, const std::filesystem::path& path);

  std::shared_ptr<const State> state_;
};

}  // namespace mendfs
