// The Scheduler of a real thread: real time, real I/O readiness and calls from other threads.
#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

class Reactor;

// Destruction ends the callbacks, and is allowed inside one. It does not close the descriptor.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;
};

// Only Post, Stop, GetTime and GetWallTime are thread-safe. Destroy everything that uses the loop first.
class EventLoop final : public Scheduler {
 public:
  EventLoop();
  ~EventLoop() override;

  // CLOCK_BOOTTIME, read at each call. Not comparable with std::chrono::steady_clock::now().
  TimePoint GetTime() const override;
  WallTime GetWallTime() const override;
  uint64_t DrawRandom() override { return random_generator_(); }

  TurnStatistics GetTurnStatistics() const override;
  // From now on, measures each turn, and logs those that take `long_turn_duration` or longer.
  void MonitorTurns(Duration long_turn_duration);
  // From now on, the loop sleeps whenever it has no work. See PollPolicy.
  void DisablePolling();

  // Runs until Stop. May be called again. REQUIRES: not called from the loop itself.
  void Run();
  // Makes the current or next Run or RunUntilStopped return at the end of a turn.
  void Stop();
  // From now on, SIGTERM and SIGINT call Stop.
  void StopOnTerminationSignals();

  // Runs until `task` completes, regardless of Stop.
  template <typename T>
  T RunUntilComplete(Task<T> task) {
    Output<T> output = *RunTask(std::move(task), /*obeys_stop=*/false);
    if constexpr (!std::is_void_v<T>) return output;
  }

  // Like RunUntilComplete, but Stop cancels `task`, and the result is then empty.
  template <typename T>
  auto RunUntilStopped(Task<T> task) {
    return RunTask(std::move(task), /*obeys_stop=*/true);
  }

  // Runs `function` on the loop's thread, never inline. Calls from one thread run in order.
  // Destruction of the loop discards the functions that have not run.
  void Post(absl::AnyInvocable<void()> function);

  // Calls `callback` about once per turn while `descriptor` is readable or has an error (level-triggered).
  // Makes `descriptor` non-blocking.
  // REQUIRES: `descriptor` supports epoll, has no other watch, and stays open until the watch is destroyed.
  [[nodiscard]] std::unique_ptr<DescriptorWatch> WatchReadable(int descriptor,
                                                               std::function<void()> callback);

  // For src/runtime only.
  Reactor& GetReactor() { return *reactor_; }

 private:
  template <typename T>
  using Output = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

  template <typename T>
  static Task<> StoreOutput(Task<T> task, std::optional<Output<T>>& output) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      output.emplace();
    } else {
      output.emplace(co_await task);
    }
  }

  template <typename T>
  std::optional<Output<T>> RunTask(Task<T> task, bool obeys_stop) {
    std::optional<Output<T>> output;
    TaskScope scope;
    scope.Spawn(StoreOutput(std::move(task), output));
    RunUntil([&] { return output.has_value() || (obeys_stop && std::exchange(is_stop_requested_, false)); });
    return output;
  }

  void RunUntil(const std::function<bool()>& is_finished);

  std::mt19937_64 random_generator_;
  bool is_stop_requested_ = false;
  std::unique_ptr<Reactor> reactor_;
};

}  // namespace mendfs
