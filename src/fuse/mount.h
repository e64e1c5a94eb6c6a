// Mounts a cluster through FUSE.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace mendfs {

struct MountOptions {
  std::filesystem::path config_path;
  std::filesystem::path mount_point;
  // The values of "-o", each one option or a comma-separated list, such as "ro" or "noexec,nodev".
  std::vector<std::string> fuse_options;
  // Optional. Called once, when the mount point serves requests. It must not access the mount point.
  std::function<void()> on_mounted;
};

// Serves the mount on the calling thread until it is unmounted or the process gets SIGTERM or SIGINT.
Result<> RunMount(const MountOptions& options);

}  // namespace mendfs
