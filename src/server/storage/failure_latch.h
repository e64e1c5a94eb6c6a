// The first failure of a store, which is final.
#pragma once

#include <functional>
#include <utility>

#include "base/result.h"

namespace mendfs {

class FailureLatch {
 public:
  explicit FailureLatch(std::function<void(const Error&)> handle_failure)
      : handle_failure_(std::move(handle_failure)) {}

  bool HasFailed() const { return has_failed_; }

  // Fails the store if `result` is an error. Returns whether it is a success.
  template <typename T>
  bool Check(const Result<T>& result) {
    if (!result && !std::exchange(has_failed_, true) && handle_failure_) handle_failure_(result.error());
    return result.has_value();
  }

 private:
  std::function<void(const Error&)> handle_failure_;
  bool has_failed_ = false;
};

}  // namespace mendfs
