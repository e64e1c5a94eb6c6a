// Bounded concurrency within one coroutine.
#pragma once

#include <cstddef>
#include <utility>

#include "base/result.h"
#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

// Runs children, and keeps the first error of those that return a Result. Destruction cancels the children.
class TaskGroup {
 public:
  explicit TaskGroup(Scheduler& scheduler) : child_finished_(scheduler) {}

  template <typename T>
  void Spawn(Task<T> task) {
    ++running_count_;
    children_.Spawn(RunChild(std::move(task)));
  }

  Task<> WaitUntilBelow(size_t running_limit) {
    while (running_count_ >= running_limit) co_await child_finished_.Wait();
  }

  // Like Join, but leaves the first error for a later Join.
  Task<> WaitForAll() { return WaitUntilBelow(1); }

  // A child has failed since the previous Join.
  bool HasFailed() const { return !result_; }

  // Waits for all children. Returns the first error since the previous Join.
  Task<Result<>> Join() {
    co_await WaitForAll();
    co_return std::exchange(result_, {});
  }

 private:
  template <typename T>
  Task<> RunChild(Task<T> task) {
    if constexpr (!requires(T* output) { output->error(); }) {
      co_await task;
    } else if (T output = co_await task; !output && result_) {
      result_ = tl::unexpected(std::move(output.error()));
    }
    --running_count_;
    child_finished_.NotifyAll();
  }

  Signal child_finished_;
  size_t running_count_ = 0;
  Result<> result_;
  TaskScope children_;
};

}  // namespace mendfs
