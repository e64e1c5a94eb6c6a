#include "fuse/caller/thread_progress.h"

#include <fmt/format.h>

#include <fstream>
#include <string>

#include "fuse/caller/thread_credentials.h"

namespace mendfs::fuse {
namespace {

// The kernel needs a few microseconds to apply a reply.
constexpr int64_t kMinRunNanoseconds = 1'000'000;

// A read of "stat" would wait for a running execve, which may wait for this mount.
bool IsThreadRunnable(pid_t thread_id) {
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:")) return line.starts_with("State:\tR");
  }
  return false;
}

}  // namespace

std::optional<bool> ThreadProgress::HasProcessedReply() {
  if (has_processed_reply_) return true;
  if (thread_id_ == 0 || !IsProcOfOwnNamespace()) return std::nullopt;
  has_processed_reply_ = !IsThreadRunnable(thread_id_);
  if (has_processed_reply_) return true;
  int64_t run_nanoseconds = 0;
  if (!(std::ifstream(fmt::format("/proc/{}/schedstat", thread_id_)) >> run_nanoseconds)) return std::nullopt;
  initial_run_nanoseconds_ = initial_run_nanoseconds_.value_or(run_nanoseconds);
  return has_processed_reply_ = run_nanoseconds >= *initial_run_nanoseconds_ + kMinRunNanoseconds;
}

}  // namespace mendfs::fuse
