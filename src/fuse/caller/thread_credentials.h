// The groups and capabilities of a thread, from /proc.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/scheduler.h"
#include "client/credentials.h"

namespace mendfs::fuse {

class ThreadCredentials {
 public:
  // Empty if /proc does not show the thread, or shows other ids than `user_id` and `group_id`: the thread
  // then acts with borrowed credentials, as under overlayfs.
  static std::optional<ThreadCredentials> Read(pid_t thread_id, uint32_t user_id, uint32_t group_id);

  bool HasSupplementaryGroup(uint32_t group_id) const;
  // Over `file`, or without one in the initial user namespace.
  bool HasCapability(Capability capability, std::optional<Permissions> file) const;

 private:
  pid_t thread_id_ = 0;
  std::vector<uint32_t> group_ids_;
  uint64_t capability_mask_ = 0;
};

// In the /proc of another PID namespace, a request's thread id names some other thread.
bool IsProcOfOwnNamespace();

bool IsThreadOfProcess(pid_t thread_id, pid_t process_id);
// Empty if the mount cannot see the thread.
std::optional<pid_t> ReadProcessId(pid_t thread_id);

// True if the thread has a fatal signal pending, or is exiting. False if the mount cannot see it.
bool IsThreadDying(pid_t thread_id);
// Returns an upper bound of the time since the thread's start. Can block.
std::optional<Duration> ReadThreadAge(pid_t thread_id);

// True if a signal that the thread does not block is pending for it or its process. False if the mount cannot
// see the thread.
bool HasPendingSignal(pid_t thread_id);

struct SystemCall {
  bool is_running = false;  // The thread is not asleep yet, so its call is not known.
  // Empty if the mount may not inspect the thread, or if that is a kernel, io_uring or 32-bit thread.
  std::optional<int64_t> number;
  std::array<uint64_t, 6> arguments{};
};

SystemCall ReadSystemCall(pid_t thread_id);

}  // namespace mendfs::fuse
