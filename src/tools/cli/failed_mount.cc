#include "tools/cli/failed_mount.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <optional>
#include <sstream>
#include <string>

#include "fuse/mount.h"
#include "tools/cli/host.h"

namespace mendfs {
namespace {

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

}  // namespace

Result<> AddFailedMount(const std::filesystem::path& mount_point) {
  const std::optional<MountedDirectory> directory = FindMountedDirectory(mount_point);
  if (!directory || directory->type == "fuse.mendfs" || directory->type == "autofs") return {};
  if (directory->source_name != kFailedSourceName)
    RETURN_IF_ERROR(MountDisconnected(directory->canonical_path, kFailedSourceName));
  spdlog::warn("calls in {} fail until it is mounted again or unmounted", mount_point.string());
  return {};
}

Result<> RemoveFailedMount(const std::filesystem::path& mount_point) {
  const std::optional<MountedDirectory> directory = FindMountedDirectory(mount_point);
  if (!directory || directory->source_name != kFailedSourceName) return {};
  // As in libfuse, only a caller without CAP_SYS_ADMIN needs fusermount3.
  if (umount2(directory->canonical_path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0)
    RETURN_IF_ERROR(RunLazyUnmount(directory->canonical_path));
  if (FindMountedDirectory(mount_point).value_or(*directory).mount_id != directory->mount_id) return {};
  return MakeError(EBUSY, "cannot unmount the failed mount at {}", mount_point.string());
}

}  // namespace mendfs
