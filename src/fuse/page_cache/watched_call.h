// Runs a notification in a thread, and tells whether it sleeps in the kernel, as it does on a locked page.
#pragma once

#include <functional>
#include <memory>

#include "fuse/caller/thread_pool.h"

namespace mendfs::fuse {

class WatchedCall {
 public:
  enum class Status : uint8_t { kRunning, kBlocked, kFinished };

  // REQUIRES: `threads` has a minimum number of threads.
  WatchedCall(ThreadPool& threads, std::function<void()> function);

  Status GetStatus() const;
  bool HasFinished() const;
  void WaitWhileRunning() const;
  // The pause between two calls of GetStatus.
  static void SleepForPollInterval();

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace mendfs::fuse
