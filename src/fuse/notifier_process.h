// The child process of Notifier.
#pragma once

#include <cstdint>
#include <filesystem>

namespace mendfs::fuse {

struct Notification {
  enum class Kind : uint64_t {
    // Writes the node's dirty pages back, and drops all its pages and its cached attributes.
    kInvalidatePages,
    // Raises i_size to `size`, which is positive. If it was lower, the kernel discards the attributes in the
    // replies to all requests that it has started.
    kRaiseSize,
    // Makes the kernel ask for the attributes, because no notification lowers i_size. Does nothing without
    // CAP_DAC_READ_SEARCH, or if the mount has been moved.
    kReloadAttributes,
  };

  Kind kind = Kind::kInvalidatePages;
  uint64_t node_id = 0;
  uint64_t size = 0;
  uint64_t generation = 0;  // Of the node, for kReloadAttributes.
  uint64_t id = 0;
};

// Performs each Notification from `socket`, and then sends its id back.
[[noreturn]] void RunNotifierProcess(int socket, int device, const std::filesystem::path& mount_point);

}  // namespace mendfs::fuse
