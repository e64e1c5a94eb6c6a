// Lazy single-threaded coroutines. Destroying a Task or a TaskScope cancels the coroutines that it owns.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace mendfs {

using AutoUnlinkHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static): the language
// fixes the names and signatures of promise and awaiter members.
namespace detail {

template <typename T>
struct TaskOutput {
  void return_value(T value) { output.emplace(std::move(value)); }
  T TakeOutput() { return std::move(*output); }
  std::optional<T> output;
};

template <>
struct TaskOutput<void> {
  void return_void() {}
  void TakeOutput() {}
};

}  // namespace detail

// Starts when awaited. Reference parameters must stay valid until the task completes.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskOutput<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }
    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) noexcept {
    handle_.promise().continuation = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeOutput(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Owns background tasks. Declare it after everything that its tasks use, so that it is destroyed first.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Runs `task` up to its first suspension and discards its output.
  template <typename T>
  void Spawn(Task<T> task) {
    const auto handle = RunRoot(std::move(task)).handle;
    roots_.push_back(handle.promise());
    handle.resume();
  }

  // REQUIRES: not called from one of this scope's tasks.
  void CancelAll() {
    while (!roots_.empty()) std::coroutine_handle<Root::promise_type>::from_promise(roots_.back()).destroy();
  }

  bool IsEmpty() const { return roots_.empty(); }

 private:
  struct Root {
    struct promise_type : AutoUnlinkHook {
      Root get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
      std::suspend_always initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }
    };
    std::coroutine_handle<promise_type> handle;
  };

  template <typename T>
  static Root RunRoot(Task<T> task) {
    co_await task;
  }

  IntrusiveList<Root::promise_type> roots_;
};
// NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

}  // namespace mendfs
