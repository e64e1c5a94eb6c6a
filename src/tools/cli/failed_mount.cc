#include "tools/cli/failed_mount.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <optional>
#include <sstream>
#include <string>

#include "tools/cli/host.h"

namespace mendfs {
namespace {

// MOVE_MOUNT_BENEATH of Linux 6.5, which the headers of Debian 12 lack.
constexpr unsigned kMoveMountBeneath = 0x200;

struct MountedDirectory {
  std::filesystem::path canonical_path;
  uint64_t mount_id = 0;
  std::string type;
  std::string source_name;
};

// Empty unless `path` is a directory. Sends no request to a FUSE file system that is mounted at `path`.
std::optional<MountedDirectory> FindMountedDirectory(const std::filesystem::path& path) {
  // O_DIRECTORY would trigger an automount.
  const int descriptor = open(path.c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  struct statx status = {};
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) return std::nullopt;
  // The FUSE mount of another user shows no type.
  if ((status.stx_mask & STATX_TYPE) != 0 && !S_ISDIR(status.stx_mode)) return std::nullopt;
  std::error_code error;
  MountedDirectory directory{
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error)};
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; !error && table >> directory.mount_id && std::getline(table, line);) {
    if (directory.mount_id != status.stx_mnt_id) continue;
    constexpr std::string_view kSeparator = " - ";
    std::istringstream(line.substr(line.find(kSeparator) + kSeparator.size())) >> directory.type >>
        directory.source_name;
    return directory;
  }
  return std::nullopt;
}

// True for the cover of a failed mount, and for a mount whose process has died.
bool IsDisconnected(const MountedDirectory& directory) {
  return directory.source_name == kFailedSourceName ||
         (directory.type == "fuse.mendfs" &&
          getxattr(directory.canonical_path.c_str(), kOptionsAttributeName, nullptr, 0) < 0 &&
          errno == ENOTCONN);
}

// libfuse cannot mount on a disconnected directory. So this moves the calling thread into a mount namespace
// in which `path` is uncovered, and mounts there. Returns the descriptor of a detached copy of that mount, or
// nothing if the thread lacks CAP_SYS_ADMIN.
Result<std::optional<int>> CreateDetachedMount(const std::filesystem::path& path,
                                               const MountFunction& mount_session) {
  if (unshare(CLONE_NEWNS) != 0) {
    if (errno == EPERM) return std::nullopt;
    return MakeError(errno, "cannot create a mount namespace to replace the mount at {}", path.string());
  }
  if (mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0)
    return MakeError(errno, "cannot isolate a mount namespace to replace the mount at {}", path.string());
  while (umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) continue;
  RETURN_IF_ERROR(mount_session(path));
  const absl::Cleanup unmount = [&path] { umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW); };
  const int descriptor = open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
  if (descriptor < 0) return MakeError(errno, "cannot detach the new mount for {}", path.string());
  return descriptor;
}

// Before Linux 6.5, the disconnected mount at `path` stays below the new one.
Result<> AttachInPlaceOfDisconnectedMount(int descriptor, const std::filesystem::path& path) {
  const auto attach = [&](unsigned flags) {
    return move_mount(descriptor, "", AT_FDCWD, path.c_str(), MOVE_MOUNT_F_EMPTY_PATH | flags) == 0;
  };
  const bool is_replaced = attach(kMoveMountBeneath)
                               ? umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0
                               : errno == EINVAL && attach(0);
  if (!is_replaced) return MakeError(errno, "cannot replace the disconnected mount at {}", path.string());
  return {};
}

// fusermount3 can neither mount on a disconnected directory, nor below it.
Result<> UnmountAndMount(const MountedDirectory& directory, const MountFunction& mount) {
  const std::filesystem::path& path = directory.canonical_path;
  RETURN_IF_ERROR(RunLazyUnmount(path));
  if (FindMountedDirectory(path).value_or(directory).mount_id == directory.mount_id)
    return MakeError(EBUSY, "cannot unmount the failed mount at {}", path.string());
  return mount(path);
}

}  // namespace

Result<> AddFailedMount(const std::filesystem::path& mount_point) {
  const std::optional<MountedDirectory> directory = FindMountedDirectory(mount_point);
  if (!directory || directory->type == "fuse.mendfs" || directory->type == "autofs") return {};
  if (directory->source_name != kFailedSourceName)
    RETURN_IF_ERROR(MountDisconnected(directory->canonical_path, kFailedSourceName));
  spdlog::warn("calls in {} fail until it is mounted again or unmounted", mount_point.string());
  return {};
}

Result<> MountInPlaceOfFailedMount(const std::filesystem::path& mount_point, const MountFunction& mount) {
  const std::optional<MountedDirectory> directory = FindMountedDirectory(mount_point);
  if (!directory || !IsDisconnected(*directory)) return mount(mount_point);
  const std::filesystem::path& path = directory->canonical_path;
  ASSIGN_OR_RETURN(const std::optional<int> descriptor,
                   std::async(std::launch::async, CreateDetachedMount, path, std::cref(mount)).get());
  if (!descriptor) return UnmountAndMount(*directory, mount);
  const absl::Cleanup close_descriptor = [&descriptor] { close(*descriptor); };
  return AttachInPlaceOfDisconnectedMount(*descriptor, path);
}

}  // namespace mendfs
