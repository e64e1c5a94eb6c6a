// Covers the mount point after a failed mount, so that jobs do not write into its local directory.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace mendfs {

// Does nothing unless `mount_point` is a directory, outside mendfs and autofs, that is not covered yet.
Result<> AddFailedMount(const std::filesystem::path& mount_point);

// Does nothing unless the topmost mount at `mount_point` is a failed one.
Result<> RemoveFailedMount(const std::filesystem::path& mount_point);

}  // namespace mendfs
