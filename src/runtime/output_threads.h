// Runs the output system calls of a saturated event loop on other threads. Most of their cost is the wake-up
// of the receiver, which otherwise limits the loop. See journal/mount-speed.md.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <cstddef>
#include <memory>

namespace mendfs {

class OutputThreads {
 public:
  OutputThreads();
  ~OutputThreads();

  // While false, callers do small output themselves, because a hand-off would only add latency.
  bool IsSaturated() const { return is_saturated_; }
  void SetSaturated(bool is_saturated) { is_saturated_ = is_saturated; }

  // Runs `function`, which must not block, on one of the threads. They start at their first use.
  void Submit(absl::AnyInvocable<void()> function);
  // Returns when all submitted functions have run.
  void Join();

 private:
  class Worker;
  static constexpr size_t kThreadCount = 3;

  bool is_saturated_ = false;
  size_t next_index_ = 0;
  std::array<std::unique_ptr<Worker>, kThreadCount> workers_;
};

}  // namespace mendfs
