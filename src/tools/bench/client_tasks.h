// Coroutines on top of the callbacks of the public library.
#pragma once

#include <coroutine>
#include <latch>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/task.h"
#include "mendfs/client.h"

namespace mendfs::bench {

// NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static): the language
// fixes the names and signatures of promise and awaiter members.

// The awaiting coroutine resumes on the client's thread. It must not be cancelled meanwhile.
template <typename T>
auto operator co_await(Operation<T>&& operation) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) {
      std::move(operation).Start([this, handle](Result<T> value) {
        result.emplace(std::move(value));
        handle.resume();
      });
    }
    Result<T> await_resume() { return std::move(*result); }

    Operation<T> operation;
    std::optional<Result<T>> result;
  };
  return Awaiter{.operation = std::move(operation)};
}

struct DetachedTask {
  struct promise_type {
    DetachedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};
// NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

struct ClientTask {
  const Client& client;
  Task<> task;
};

// Runs each task on the thread of its client, and blocks until all have finished.
inline void RunClientTasks(std::vector<ClientTask> tasks) {
  const auto run_task = [](ClientTask& item, std::shared_ptr<std::latch> latch) -> DetachedTask {
    co_await item.client.Sleep({});
    co_await item.task;
    latch->count_down();
  };
  const auto latch = std::make_shared<std::latch>(tasks.size());
  for (ClientTask& item : tasks) run_task(item, latch);
  latch->wait();
}

}  // namespace mendfs::bench
