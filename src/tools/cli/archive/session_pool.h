// Threads with a session each, for a command whose work exceeds one event loop.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "tools/cli/file_client.h"

namespace mendfs {

// Destruction waits until the sessions have settled their changes. REQUIRES: no job is running then.
class SessionPool {
 public:
  using Job = std::function<Task<>(FileClient&)>;

  // The sessions have the configuration and the credentials of `client`, on whose thread the pool is used.
  static Result<std::unique_ptr<SessionPool>> Start(FileClient& client);
  ~SessionPool();

  // Runs `job` on one of the threads. REQUIRES: the task is not cancelled.
  Task<> RunJob(Job job);
  // Makes the destructor return at once, for an outage.
  void SkipDrain();

 private:
  class Thread;

  explicit SessionPool(EventLoop& loop);

  EventLoop& loop_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace mendfs
