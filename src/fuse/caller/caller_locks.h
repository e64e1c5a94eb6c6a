// The kernel converts a lock range that is relative to SEEK_END with its cached size, and does not say so.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace mendfs::fuse {

// If the thread is in an fcntl lock call with SEEK_END, returns the start of the range relative to the end of
// the file. Empty otherwise, and if /proc does not show the call. Can block.
std::optional<int64_t> FindLockStartFromEnd(pid_t thread_id);

}  // namespace mendfs::fuse
