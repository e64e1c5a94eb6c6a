#include "tools/cli/local_file.h"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

constexpr int kCommonOpenFlags = O_CLOEXEC | O_NOCTTY;

// An inherited descriptor may be non-blocking.
template <typename Transfer>
ssize_t TransferWhenReady(pollfd request, const Transfer& transfer) {
  while (true) {
    const ssize_t byte_count = transfer();
    if (byte_count >= 0 || (errno != EAGAIN && errno != EINTR)) return byte_count;
    poll(&request, 1, -1);
  }
}

}  // namespace

WallTime GetModificationTime(const struct stat& status) {
  return static_cast<WallTime>(static_cast<uint64_t>(status.st_mtim.tv_sec) * std::nano::den +
                               status.st_mtim.tv_nsec);
}

LocalFile::State::~State() { close(descriptor); }

Result<LocalFile> LocalFile::Adopt(int descriptor, const std::filesystem::path& path) {
  if (const int code = errno; descriptor < 0) return MakeError(code, "{}", EscapeName(path.native()));
  const auto state = std::make_shared<State>(descriptor, path);
  LocalFile file;
  file.state_ = state;
  RETURN_IF_ERROR(file.CheckCall(fstat(descriptor, &state->status)));
  return file;
}

Result<LocalFile> LocalFile::OpenArgument(const std::filesystem::path& path, int flags) {
  return Adopt(open(path.c_str(), flags | kCommonOpenFlags), path);
}

Result<LocalFile> LocalFile::Duplicate(int descriptor, std::string description) {
  const std::filesystem::path path = std::move(description);
  return Adopt(fcntl(descriptor, F_DUPFD_CLOEXEC, 0), path);
}

std::string LocalFile::GetDescriptorPath() const { return fmt::format("/proc/self/fd/{}", GetDescriptor()); }

Result<LocalFile> LocalFile::Reopen(int flags) const {
  return Adopt(open(GetDescriptorPath().c_str(), flags | kCommonOpenFlags), GetPath());
}

Result<> LocalFile::CheckCall(int64_t return_value, const std::string& name) const {
  if (return_value >= 0) return {};
  const int code = errno;
  return MakeError(code, "{}", EscapeName((name.empty() ? GetPath() : GetPath() / name).native()));
}

Result<size_t> LocalFile::Read(std::span<char> output) const {
  size_t size = 0;
  for (ssize_t count = 1; count > 0 && size < output.size(); size += count) {
    count = TransferWhenReady({GetDescriptor(), POLLIN},
                              [&] { return read(GetDescriptor(), &output[size], output.size() - size); });
    RETURN_IF_ERROR(CheckCall(count));
  }
  return size;
}

Result<> LocalFile::Write(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = TransferWhenReady(
        {GetDescriptor(), POLLOUT}, [&] { return write(GetDescriptor(), bytes.data(), bytes.size()); });
    RETURN_IF_ERROR(CheckCall(count));
    bytes.remove_prefix(count);
  }
  return {};
}

Result<> LocalFile::WriteAt(uint64_t offset, std::string_view bytes) const {
  for (size_t size = 0; size < bytes.size();) {
    const ssize_t count =
        pwrite(GetDescriptor(), &bytes[size], bytes.size() - size, static_cast<off_t>(offset + size));
    RETURN_IF_ERROR(CheckCall(count));
    size += count;
  }
  return {};
}

Result<> LocalFile::Rewind(uint64_t byte_count) const {
  return CheckCall(lseek(GetDescriptor(), -static_cast<off_t>(byte_count), SEEK_CUR));
}

Result<> LocalFile::CheckUnmodified() const {
  if (!S_ISREG(GetStatus().st_mode)) return {};
  struct stat status{};
  RETURN_IF_ERROR(CheckCall(fstat(GetDescriptor(), &status)));
  if (status.st_size == GetStatus().st_size &&
      GetModificationTime(status) == GetModificationTime(GetStatus()))
    return {};
  return MakeModifiedError();
}

tl::unexpected<Error> LocalFile::MakeModifiedError() const {
  return MakeError(EIO, "{} was modified during the copy", EscapeName(GetPath().native()));
}

Result<std::vector<std::string>> LocalFile::ListNames() const {
  const int descriptor = openat(GetDescriptor(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  RETURN_IF_ERROR(CheckCall(descriptor));
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor), closedir);
  MENDFS_CHECK(stream != nullptr);
  std::vector<std::string> names;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
  }
  RETURN_IF_ERROR(CheckCall(-errno));
  return names;
}

// The limit on the path ends the copy of a directory into itself.
Result<> LocalFile::CheckName(const std::string& name) const {
  if (name.empty() || name == ".." || name.find_first_of(std::string_view("/\0", 2)) != std::string::npos)
    return MakeError(EINVAL, "invalid file name {:?}", name);
  if (GetPath().native().size() + name.size() < kMaxPathBytes) return {};
  return MakeError(ENAMETOOLONG, "{}", EscapeName((GetPath() / name).native()));
}

Result<std::optional<struct stat>> LocalFile::FindEntry(const std::string& name) const {
  RETURN_IF_ERROR(CheckName(name));
  struct stat status{};
  const Result<> found =
      CheckCall(fstatat(GetDescriptor(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW), name);
  if (HasErrorCode(found, ENOENT)) return std::nullopt;
  RETURN_IF_ERROR(found);
  return status;
}

Result<LocalFile> LocalFile::OpenEntry(const std::string& name, int flags, mode_t permissions) const {
  RETURN_IF_ERROR(CheckName(name));
  const std::filesystem::path path = name == "." ? GetPath() : GetPath() / name;
  return Adopt(openat(GetDescriptor(), name.c_str(), flags | O_NOFOLLOW | kCommonOpenFlags, permissions),
               path);
}

// Opening a device can have effects, so the type is checked first. The name may change before the second
// open.
Result<LocalFile> LocalFile::OpenSource(const std::string& name) const {
  const auto has_content = [](const LocalFile& file) {
    return S_ISREG(file.GetStatus().st_mode) || S_ISDIR(file.GetStatus().st_mode);
  };
  ASSIGN_OR_RETURN(LocalFile file, OpenEntry(name, O_PATH));
  if (S_ISLNK(file.GetStatus().st_mode)) return file;
  if (has_content(file)) {
    ASSIGN_OR_RETURN(file, OpenEntry(name, O_RDONLY | O_NONBLOCK));
  }
  if (has_content(file)) return file;
  return MakeError(EINVAL, "{}: special files are not copied", EscapeName(file.GetPath().native()));
}

Result<LocalFile> LocalFile::MakeDirectory(const std::string& name, mode_t permissions,
                                           bool* is_created) const {
  RETURN_IF_ERROR(CheckName(name));
  const Result<> created = CheckCall(mkdirat(GetDescriptor(), name.c_str(), permissions), name);
  if (!HasErrorCode(created, EEXIST)) RETURN_IF_ERROR(created);
  if (is_created != nullptr) *is_created = created.has_value();
  return OpenEntry(name, O_PATH | O_DIRECTORY);
}

Result<> LocalFile::RemoveEntry(const std::string& name) const {
  RETURN_IF_ERROR(CheckName(name));
  const Result<> removed = CheckCall(unlinkat(GetDescriptor(), name.c_str(), 0), name);
  return HasErrorCode(removed, ENOENT) ? Result<>() : removed;
}

Result<> LocalFile::ClearModeBits(mode_t bits) const {
  const Result<> changed =
      CheckCall(fchmodat(GetDescriptor(), ".", GetStatus().st_mode & ALLPERMS & ~bits, 0));
  // A file system without modes, such as FAT, refuses.
  return HasErrorCode(changed, EPERM) || HasErrorCode(changed, EOPNOTSUPP) ? Result<>() : changed;
}

Result<std::string> LocalFile::ReadSymlink() const {
  std::array<char, PATH_MAX> target{};
  const ssize_t size = readlinkat(GetDescriptor(), "", target.data(), target.size());
  RETURN_IF_ERROR(CheckCall(size));
  return std::string(target.data(), size);
}

}  // namespace mendfs
