// Deletes what the real stores of a test leave in /dev/shm.
#pragma once

#include <sys/xattr.h>

#include <climits>
#include <filesystem>
#include <string>

#include "server/disk/volatile_counter.h"

namespace mendfs {

// Deletes the counters whose reference path is `path` or lies below it.
inline void DeleteVolatileCounters(const std::filesystem::path& path) {
  std::string value(PATH_MAX, '\0');
  for (const auto& entry : std::filesystem::directory_iterator("/dev/shm")) {
    const ssize_t size = lgetxattr(entry.path().c_str(), kReferencePathAttribute, value.data(), value.size());
    if (size > 0 && (value.substr(0, size) + '/').starts_with(path.native() + '/'))
      std::filesystem::remove(entry.path());
  }
}

}  // namespace mendfs
