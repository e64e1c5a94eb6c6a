// Threads that run blocking jobs for the coroutines of an event loop.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "base/task.h"

namespace asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace mendfs {

class EventLoop;

// Destruction discards the jobs that have not started and waits for the others.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, size_t thread_count);
  ~WorkerPool();

  // Cancellation does not stop `job`.
  Task<> Execute(std::function<void()> job);

 private:
  EventLoop& loop_;
  std::unique_ptr<asio::thread_pool> threads_;
};

}  // namespace mendfs
