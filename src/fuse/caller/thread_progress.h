// Tells from /proc whether a thread has processed the reply that has woken it.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace mendfs::fuse {

class ThreadProgress {
 public:
  explicit ThreadProgress(pid_t thread_id) : thread_id_(thread_id) {}

  // True if the thread sleeps again, has exited, or has run for a while since the first call. Empty if the
  // mount cannot see it. REQUIRES: the reply has been sent.
  std::optional<bool> HasProcessedReply();

 private:
  pid_t thread_id_;
  std::optional<int64_t> initial_run_nanoseconds_;
  bool has_processed_reply_ = false;
};

}  // namespace mendfs::fuse
