// An asynchronous call of the client library.
#pragma once

#include <functional>
#include <memory>

#include "mendfs/result.h"

namespace mendfs {

template <typename T = void>
using Callback = std::function<void(Result<T>)>;

// Does nothing until Start or Wait is called, once, from any thread.
template <typename T = void>
class [[nodiscard]] Operation {
 public:
  struct State;

  explicit Operation(std::unique_ptr<State> state);
  Operation(Operation&& other) noexcept;
  ~Operation();

  // Calls `callback` exactly once, later, on the client's thread. It must not block or throw. Starting an
  // operation from a callback costs no system call. Once the destruction of the client has begun, the result
  // is ECANCELED and the callback may run inside Start. So it does, with ENOTCONN, in a child of fork.
  void Start(Callback<T> callback) &&;

  // Blocks until the result is known. Fails with EDEADLK on the client's thread.
  Result<T> Wait() &&;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace mendfs
