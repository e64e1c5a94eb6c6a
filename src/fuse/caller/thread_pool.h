// Threads for calls that can block without a limit.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace mendfs::fuse {

// Starts a thread whenever none is idle, so that one blocked function delays no other. If the system refuses
// the thread, the function waits for one of those that exist.
class ThreadPool {
 public:
  // Keeps `min_thread_count` threads from now on.
  explicit ThreadPool(size_t min_thread_count);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  // Does not wait for the functions that are running.
  ~ThreadPool();

  // Returns false, and discards `function`, if the pool has no thread and can start none.
  [[nodiscard]] bool Run(std::function<void()> function);

 private:
  struct State;

  // REQUIRES: the mutex is locked.
  void StartThread(bool reserves_arena);

  std::shared_ptr<State> state_;
};

}  // namespace mendfs::fuse
