// A weighted semaphore for coroutines.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <cstddef>
#include <memory>

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

class CapacityLimiter {
 public:
  struct Releaser {
    size_t amount = 0;

    void operator()(CapacityLimiter* limiter) const {
      limiter->used_amount_ -= amount;
      limiter->NotifyNextWaiter();
    }
  };
  using Permit = std::unique_ptr<CapacityLimiter, Releaser>;

  CapacityLimiter(Scheduler& scheduler, size_t capacity) : capacity_(capacity), released_(scheduler) {}

  // The last permit may exceed the capacity. REQUIRES: the limiter outlives the permit.
  Task<Permit> Acquire(size_t amount = 1) {
    // A waiter that is cancelled after its notification passes it on too.
    const absl::Cleanup notify_next_waiter = [this] { NotifyNextWaiter(); };
    while (used_amount_ >= capacity_) co_await released_.Wait();
    used_amount_ += amount;
    co_return Permit(this, {amount});
  }

 private:
  void NotifyNextWaiter() {
    if (used_amount_ < capacity_) released_.NotifyOne();
  }

  size_t capacity_;
  size_t used_amount_ = 0;
  Signal released_;
};

}  // namespace mendfs
