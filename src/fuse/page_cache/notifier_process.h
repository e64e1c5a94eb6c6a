// The child process of Notifier.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>

#include "base/scheduler.h"
#include "fuse/page_cache/deadline_table.h"

namespace mendfs::fuse {

struct Notification {
  enum class Kind : uint64_t {
    // Writes back and drops the pages of `size` bytes at `offset`, or all if `size` is 0, and the attributes.
    kInvalidatePages,
    // Raises i_size to `size`, which is positive. If it was lower, the kernel discards the attributes in the
    // replies to all requests that it has started.
    kRaiseSize,
    // The same, but it does not wait for the lock of the last page.
    kRaiseSizeBesideRead,
    // Drops the pages below the offset `size` at `deadline`, or when the mount ends. See
    // PageWatchdog::SetDeadline. It has no NotificationResult.
    kSetPageDeadline,
    // Makes the kernel ask for the attributes, because no notification lowers i_size. Without
    // CAP_DAC_READ_SEARCH, or if the mount has been moved, it needs a descriptor of one of `thread_ids`.
    // It follows the earlier raises, and fails with EAGAIN if a regular file's i_size exceeds `size`
    // afterwards.
    kReloadAttributes,
    // The same by lookups, in the mount point, of the name that follows in the message. The first needs the
    // root directory's lock.
    kReloadByLookup,
    // The same for a directory, whose path below the mount point follows in the message. It may need the
    // locks
    // of the ancestors.
    kReloadByPath,
    // Looks up the path that follows in the message. Fails with EAGAIN unless the mount point is unreachable,
    // or the search is denied.
    kLookUpPath,
  };

  Kind kind = Kind::kInvalidatePages;
  uint64_t node_id = 0;
  uint64_t size = 0;
  uint64_t offset = 0;
  TimePoint deadline = kNoDeadline;
  // For a reload.
  uint64_t generation = 0;
  uint64_t file_id = 0;
  uint64_t root_id = 0;  // The file of the mount point.
  dev_t device_number = 0;
  std::array<pid_t, 2> thread_ids{};

  uint64_t id = 0;
};

struct NotificationResult {
  uint64_t id = 0;
  int64_t error_code = 0;
};

// Names `node_id` in the root directory, for the notification process only.
std::string MakeReloadName(uint64_t node_id);

// Performs each Notification from `socket`, and then sends its NotificationResult back.
[[noreturn]] void RunNotifierProcess(int socket, int device, DeadlineTable& deadlines,
                                     const std::filesystem::path& mount_point);

}  // namespace mendfs::fuse
