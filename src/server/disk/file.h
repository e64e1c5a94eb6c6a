// Blocking file operations whose errors name the path.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>
#include <system_error>
#include <utility>

#include "server/storage/disk.h"

namespace mendfs {

tl::unexpected<Error> MakeFileError(std::string_view operation, const std::filesystem::path& path, int code);
Result<> MakeFileResult(std::string_view operation, const std::filesystem::path& path, std::error_code error);

class File {
 public:
  static Result<File> Open(std::filesystem::path path, int flags);

  File(File&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}
  File& operator=(File&&) = delete;
  ~File();

  int GetDescriptor() const { return descriptor_; }
  const std::filesystem::path& GetPath() const { return path_; }

  // Returns the byte count, which is short only at the end of the file.
  Result<size_t> Read(uint64_t offset, std::span<char> output) const;
  Result<> DisableReadahead() const;
  // After another program's readahead, one bad sector fails every cached read of a large folio.
  Result<> DropCachedPages() const;
  // Like Read, but a bad sector in another block does not fail it. May disable readahead.
  Result<size_t> ReadBlock(uint64_t offset, std::span<char> output) const;
  // Writes `bytes` and then `suffix`.
  Result<> Write(uint64_t offset, std::string_view bytes, std::string_view suffix = {}) const;
  Result<> Allocate(uint64_t offset, uint64_t length) const;
  // Never shrinks the file. The new range is a hole.
  Result<> Extend(uint64_t size) const;
  // Maps the first `size` bytes, shared and writable. The mapping may outlive this object.
  Result<std::shared_ptr<char>> Map(size_t size) const;
  Result<> SyncData() const;
  Result<> Sync() const;
  Result<> SyncFileSystem() const;
  // Fails with EWOULDBLOCK if another open file description holds the lock.
  Result<> Lock() const;
  Result<uint64_t> GetSize() const;
  Result<FileIdentity> GetIdentity() const;

 private:
  File(int descriptor, std::filesystem::path path) : descriptor_(descriptor), path_(std::move(path)) {}

  Result<> CheckStatus(std::string_view operation, int64_t status) const;

  int descriptor_;
  std::filesystem::path path_;
};

// Returns the whole file. With `skips_damage`, an unreadable block reads as zeros.
Result<std::string> ReadAroundDamage(const std::filesystem::path& path, bool skips_damage);
Result<> SyncDirectory(const std::filesystem::path& directory);
// Durably creates `directory` and its missing ancestors.
Result<> CreateDirectories(const std::filesystem::path& directory);
// Renames, and syncs the directory of `destination`.
Result<> RenameDurably(const std::filesystem::path& source, const std::filesystem::path& destination);
// Deletes a file or a directory tree, if it exists.
Result<> DeleteTree(const std::filesystem::path& path);

}  // namespace mendfs
