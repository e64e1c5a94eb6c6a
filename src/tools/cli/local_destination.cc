#include "tools/cli/local_destination.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>

#include "tools/cli/file_client.h"

namespace mendfs {
namespace {

namespace fs = std::filesystem;

Result<LocalLocation> OpenParentDirectory(const fs::path& path) {
  const fs::path parent = (path.has_filename() ? path : path.parent_path()).parent_path();
  ASSIGN_OR_RETURN(LocalFile directory,
                   LocalFile::OpenArgument(parent.empty() ? "." : parent, O_PATH | O_DIRECTORY));
  return LocalLocation{std::move(directory), GetBaseName(path)};
}

// REQUIRES: `location` resolves, so ELOOP cannot mean a cycle.
bool CrossesMagicLink(const LocalLocation& location) {
  const open_how options{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_MAGICLINKS};
  const int64_t descriptor = syscall(SYS_openat2, location.directory.GetDescriptor(), location.name.c_str(),
                                     &options, sizeof(options));
  if (descriptor < 0) return errno == ELOOP;
  close(static_cast<int>(descriptor));
  return false;
}

// Whether the last of the symbolic links at the end of `path` is in /proc, as for /dev/stdout.
bool EndsInDescriptorLink(fs::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int count = 0; count < kMaxLinkCount && is_symlink(path, error); ++count) {
    const fs::path parent = path.parent_path() / ".";
    struct statfs status{};
    if (statfs(parent.c_str(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC) return true;
    path = parent / fs::read_symlink(path, error);
  }
  return false;
}

Result<> CheckReplaceable(const LocalLocation& location, const struct stat& status,
                          const Attributes& source) {
  const auto refuse = [&](int code, std::string message) -> Result<> {
    return tl::unexpected(AddPath(location.directory.GetPath() / location.name, {code, std::move(message)}));
  };
  if (S_ISDIR(status.st_mode)) return refuse(EISDIR, "");
  if (S_ISLNK(status.st_mode)) return refuse(ELOOP, "the destination is a symbolic link");
  if (!S_ISREG(status.st_mode)) return refuse(EEXIST, "the destination is a special file");
  if (status.st_ino == source.file_id && GetModificationTime(status) == source.modification_time)
    return refuse(EINVAL, "the source and the destination are the same file");
  return location.directory.CheckCall(
      faccessat(location.directory.GetDescriptor(), location.name.c_str(), W_OK, AT_EACCESS), location.name);
}

// With an ACL, the group bits of the mode are its mask. The new file may also have inherited another ACL.
Result<> CopyAccessControlList(const LocalLocation& location, const LocalFile& file) {
  constexpr const char* kName = "system.posix_acl_access";
  std::string value(XATTR_SIZE_MAX, '\0');
  const std::string path = location.directory.GetDescriptorPath() + "/" + location.name;
  const ssize_t size = lgetxattr(path.c_str(), kName, value.data(), value.size());
  if (size >= 0) return file.CheckCall(fsetxattr(file.GetDescriptor(), kName, value.data(), size, 0));
  if (errno == ENODATA) fremovexattr(file.GetDescriptor(), kName);
  return {};
}

// Only root can keep another user's ownership. Another group gets no permission that its members lacked.
Result<> CopyOwnerAndPermissions(const LocalLocation& location, const struct stat& status,
                                 const LocalFile& file) {
  const bool keeps_group = fchown(file.GetDescriptor(), status.st_uid, status.st_gid) == 0 ||
                           fchown(file.GetDescriptor(), -1, status.st_gid) == 0;
  RETURN_IF_ERROR(CopyAccessControlList(location, file));
  const mode_t group_mask = keeps_group ? S_IRWXG : (status.st_mode & S_IRWXO) << 3U;
  const mode_t permissions = status.st_mode & (S_IRWXU | group_mask | S_IRWXO);
  const Result<> changed = file.CheckCall(fchmod(file.GetDescriptor(), permissions));
  // A file system without modes, such as FAT, refuses.
  return HasErrorCode(changed, EPERM) || HasErrorCode(changed, EOPNOTSUPP) ? Result<>() : changed;
}

Result<> RenameOnto(const LocalLocation& location, const std::string& temporary_name) {
  const int directory = location.directory.GetDescriptor();
  return location.directory.CheckCall(
      renameat(directory, temporary_name.c_str(), directory, location.name.c_str()), location.name);
}

}  // namespace

Result<LocalLocation> ResolveLocalDestination(const fs::path& path, const std::string& source_name) {
  const Result<LocalFile> existing = LocalFile::OpenArgument(path, O_PATH);
  if (HasErrorCode(existing, ENOENT)) return OpenParentDirectory(path);
  RETURN_IF_ERROR(existing);
  if (S_ISDIR(existing->GetStatus().st_mode))
    return LocalLocation{*existing, source_name.empty() || source_name == ".." ? "." : source_name};
  std::error_code error;
  if (!is_symlink(path, error)) return OpenParentDirectory(path);
  // Unlike a walk in user space, the kernel's open has applied fs.protected_symlinks.
  const fs::path target = fs::read_symlink(existing->GetDescriptorPath(), error);
  if (error) return tl::unexpected(AddPath(path, Error{error.value()}));
  return OpenParentDirectory(target);
}

Result<std::optional<LocalFile>> OpenStreamDestination(const fs::path& path) {
  if (path == "-") return LocalFile::Duplicate(STDOUT_FILENO, "the standard output");
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || S_ISDIR(status.st_mode)) return std::nullopt;
  if (!S_ISREG(status.st_mode)) {
    ASSIGN_OR_RETURN(const LocalFile stream, LocalFile::OpenArgument(path, O_WRONLY));
    return S_ISREG(stream.GetStatus().st_mode) ? std::nullopt : std::optional(stream);
  }
  ASSIGN_OR_RETURN(const LocalLocation location, OpenParentDirectory(path));
  if (!CrossesMagicLink(location)) return std::nullopt;
  // The path that the kernel reports for such a target may be that of another mount namespace.
  if (!EndsInDescriptorLink(path)) {
    return tl::unexpected(AddPath(
        path,
        {ELOOP, "the symbolic link leads through a directory link in /proc, so pass its target instead"}));
  }
  return LocalFile::OpenArgument(path, O_WRONLY | O_APPEND);
}

Result<> InstallEntry(const LocalLocation& location,
                      const std::function<Result<>(const std::string& name)>& create) {
  RETURN_IF_ERROR(location.directory.FindEntry(location.name));  // Validates the name.
  const std::string temporary_name = MakeTemporaryName();
  Result<> result = create(temporary_name);
  if (result) result = RenameOnto(location, temporary_name);
  if (!result) unlinkat(location.directory.GetDescriptor(), temporary_name.c_str(), 0);
  return result;
}

Result<> InstallSymlink(const LocalLocation& location, const std::string& target) {
  if (target.find('\0') != std::string::npos) return MakeError(EINVAL, "invalid link target {:?}", target);
  const LocalFile& directory = location.directory;
  return InstallEntry(location, [&](const std::string& name) {
    return directory.CheckCall(symlinkat(target.c_str(), directory.GetDescriptor(), name.c_str()),
                               location.name);
  });
}

Result<> DestinationSync::AddDirectory(const LocalFile& directory) {
  const std::scoped_lock lock(mutex_);
  std::optional<LocalFile>& readable = directories_[directory.GetStatus().st_dev];
  if (readable) return {};
  const Result<LocalFile> opened = directory.Reopen(O_RDONLY);
  if (HasErrorCode(opened, EACCES)) return {};
  ASSIGN_OR_RETURN(readable, opened);
  return {};
}

Result<> DestinationSync::SyncEach(int (*sync_descriptor)(int)) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [device, directory] : directories_) {
    if (!directory) {
      sync();
      continue;
    }
    const Result<> synced = directory->CheckCall(sync_descriptor(directory->GetDescriptor()));
    // Some network file systems cannot sync a directory.
    if (!HasErrorCode(synced, EINVAL)) RETURN_IF_ERROR(synced);
  }
  return {};
}

Result<std::shared_ptr<PendingFile>> PendingFile::CreatePrivate(LocalLocation location) {
  RETURN_IF_ERROR(location.directory.CheckName(location.name));
  auto pending = std::make_shared<PendingFile>(std::move(location));
  RETURN_IF_ERROR(pending->OpenTemporaryFile(S_IRUSR | S_IWUSR));
  return pending;
}

Result<std::shared_ptr<PendingFile>> PendingFile::Create(LocalLocation location, const Attributes& source) {
  ASSIGN_OR_RETURN(const std::optional<struct stat> existing, location.directory.FindEntry(location.name));
  if (existing) RETURN_IF_ERROR(CheckReplaceable(location, *existing, source));
  auto pending = std::make_shared<PendingFile>(std::move(location));
  RETURN_IF_ERROR(pending->OpenTemporaryFile(existing ? S_IRUSR | S_IWUSR : source.mode & ACCESSPERMS));
  if (existing) RETURN_IF_ERROR(CopyOwnerAndPermissions(pending->location_, *existing, pending->file_));
  return pending;
}

PendingFile::~PendingFile() {
  if (!temporary_name_.empty()) unlinkat(location_.directory.GetDescriptor(), temporary_name_.c_str(), 0);
}

// A file without a name leaves nothing behind if the process is killed. Linking it needs /proc.
Result<> PendingFile::OpenTemporaryFile(mode_t permissions) {
  const LocalFile& directory = location_.directory;
  const Result<LocalFile> unnamed = directory.OpenEntry(".", O_WRONLY | O_TMPFILE, permissions);
  if (unnamed && access(unnamed->GetDescriptorPath().c_str(), F_OK) == 0) {
    file_ = *unnamed;
    return {};
  }
  const std::string name = MakeTemporaryName();
  ASSIGN_OR_RETURN(file_, directory.OpenEntry(name, O_WRONLY | O_CREAT | O_EXCL, permissions));
  temporary_name_ = name;
  return {};
}

Result<> PendingFile::Commit() {
  // Without the sync, a power cut could leave the name with an incomplete file.
  RETURN_IF_ERROR(file_.CheckCall(fdatasync(file_.GetDescriptor())));
  if (temporary_name_.empty()) {
    const auto link_as = [&](const std::string& name) {
      const LocalFile& directory = location_.directory;
      const std::string path = file_.GetDescriptorPath();
      return directory.CheckCall(
          linkat(AT_FDCWD, path.c_str(), directory.GetDescriptor(), name.c_str(), AT_SYMLINK_FOLLOW),
          location_.name);
    };
    if (Result<> linked = link_as(location_.name); !HasErrorCode(linked, EEXIST)) return linked;
    const std::string name = MakeTemporaryName();
    RETURN_IF_ERROR(link_as(name));
    temporary_name_ = name;
  }
  RETURN_IF_ERROR(RenameOnto(location_, temporary_name_));
  temporary_name_.clear();
  return {};
}

}  // namespace mendfs
