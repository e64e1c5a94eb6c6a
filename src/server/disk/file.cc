#include "server/disk/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "server/storage/damage.h"

namespace mendfs {

tl::unexpected<Error> MakeFileError(std::string_view operation, const std::filesystem::path& path, int code) {
  return MakeError(code, "cannot {} {}: {}", operation, path.native(), std::generic_category().message(code));
}

Result<> MakeFileResult(std::string_view operation, const std::filesystem::path& path,
                        std::error_code error) {
  return error ? MakeFileError(operation, path, error.value()) : Result<>();
}

Result<File> File::Open(std::filesystem::path path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return MakeFileError("open", path, errno);
  return File(descriptor, std::move(path));
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<> File::CheckStatus(std::string_view operation, int64_t status) const {
  return status < 0 ? MakeFileError(operation, path_, errno) : Result<>();
}

Result<size_t> File::Read(uint64_t offset, std::span<char> output) const {
  size_t size = 0;
  while (size < output.size()) {
    const ssize_t count = pread(descriptor_, output.data() + size, output.size() - size, offset + size);
    RETURN_IF_ERROR(CheckStatus("read", count));
    if (count == 0) break;
    size += count;
  }
  return size;
}

Result<> File::DisableReadahead() const {
  const int code = posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  return code == 0 ? Result<>() : MakeFileError("disable readahead of", path_, code);
}

Result<> File::DropCachedPages() const {
  const int code = posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  return code == 0 ? Result<>() : MakeFileError("drop the cached pages of", path_, code);
}

Result<size_t> File::ReadBlock(uint64_t offset, std::span<char> output) const {
  Result<size_t> size = Read(offset, output);
  return HasDeviceError(size) && DisableReadahead() && DropCachedPages() ? Read(offset, output) : size;
}

Result<> File::Write(uint64_t offset, std::string_view bytes, std::string_view suffix) const {
  while (!bytes.empty() || !suffix.empty()) {
    const std::array<iovec, 2> parts{
        {{const_cast<char*>(bytes.data()), bytes.size()}, {const_cast<char*>(suffix.data()), suffix.size()}}};
    const ssize_t count = pwritev(descriptor_, parts.data(), parts.size(), offset);
    RETURN_IF_ERROR(CheckStatus("write", count));
    const size_t leading_count = std::min<size_t>(count, bytes.size());
    bytes.remove_prefix(leading_count);
    suffix.remove_prefix(count - leading_count);
    offset += count;
  }
  return {};
}

Result<> File::Allocate(uint64_t offset, uint64_t length) const {
  return CheckStatus("allocate space for", fallocate(descriptor_, 0, offset, length));
}

Result<uint64_t> File::GetSize() const {
  const off_t size = lseek(descriptor_, 0, SEEK_END);
  RETURN_IF_ERROR(CheckStatus("seek in", size));
  return size;
}

Result<> File::Extend(uint64_t size) const {
  ASSIGN_OR_RETURN(const uint64_t old_size, GetSize());
  return old_size < size ? CheckStatus("extend", ftruncate(descriptor_, size)) : Result<>();
}

Result<std::shared_ptr<char>> File::Map(size_t size) const {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  if (address == MAP_FAILED) return MakeFileError("map", path_, errno);
  return std::shared_ptr<char>(static_cast<char*>(address), [size](char* bytes) { munmap(bytes, size); });
}

Result<> File::SyncData() const { return CheckStatus("sync", fdatasync(descriptor_)); }

Result<> File::Sync() const { return CheckStatus("sync", fsync(descriptor_)); }

Result<> File::SyncFileSystem() const { return CheckStatus("sync the file system of", syncfs(descriptor_)); }

Result<> File::Lock() const { return CheckStatus("lock", flock(descriptor_, LOCK_EX | LOCK_NB)); }

Result<FileIdentity> File::GetIdentity() const {
  // A file system without birth times leaves the field 0.
  struct statx status{};
  RETURN_IF_ERROR(
      CheckStatus("stat", statx(descriptor_, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status)));
  return FileIdentity{status.stx_ino, status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec};
}

Result<std::string> ReadAroundDamage(const std::filesystem::path& path, bool skips_damage) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  std::string bytes(size, '\0');
  if (file.Read(0, bytes)) return bytes;
  for (uint64_t offset = 0; offset < size; offset += kBlockBytes) {
    const Result<size_t> result =
        file.ReadBlock(offset, {&bytes[offset], std::min(kBlockBytes, size - offset)});
    if (!skips_damage || !HasDeviceError(result)) RETURN_IF_ERROR(result);
  }
  return bytes;
}

Result<> SyncDirectory(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const File file, File::Open(directory, O_RDONLY | O_DIRECTORY));
  return file.Sync();
}

Result<> CreateDirectories(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(directory, error);
  if (is_directory(status)) return {};
  // A file system that has shut down fails this call with EIO, and mkdir with EEXIST.
  if (!status_known(status)) return MakeFileResult("inspect", directory, error);
  if (directory.has_parent_path()) RETURN_IF_ERROR(CreateDirectories(directory.parent_path()));
  std::filesystem::create_directory(directory, error);
  RETURN_IF_ERROR(MakeFileResult("create the directory", directory, error));
  RETURN_IF_ERROR(SyncDirectory(directory));
  return SyncDirectory(directory / "..");
}

Result<> RenameDurably(const std::filesystem::path& source, const std::filesystem::path& destination) {
  if (rename(source.c_str(), destination.c_str()) < 0) return MakeFileError("rename", source, errno);
  return SyncDirectory(destination.parent_path());
}

Result<> DeleteTree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  return MakeFileResult("delete", path, error);
}

}  // namespace mendfs
