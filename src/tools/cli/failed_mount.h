// Covers the mount point after a failed mount, so that jobs do not write into its local directory.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "fuse/mount.h"

namespace mendfs {

// Does nothing unless `mount_point` is a directory, outside mendfs and autofs, that is not covered yet.
Result<> AddFailedMount(const std::filesystem::path& mount_point);

// Calls `mount`, whose mount replaces a failed or dead one at `mount_point`. With CAP_SYS_ADMIN, the local
// directory stays covered throughout.
Result<> MountInPlaceOfFailedMount(const std::filesystem::path& mount_point, const MountFunction& mount);

}  // namespace mendfs
