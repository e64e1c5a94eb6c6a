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

  CapacityLimiter(Scheduler& scheduler, size_t capacity)
      : capacity_(capacity), released_(scheduler), unused_(scheduler) {}

  // While it exists, no permit is granted.
  class Suspension {
   public:
    explicit Suspension(CapacityLimiter& limiter) : limiter_(limiter) { ++limiter_.suspension_count_; }
    Suspension(const Suspension&) = delete;
    Suspension& operator=(const Suspension&) = delete;
    ~Suspension() {
      --limiter_.suspension_count_;
      limiter_.NotifyNextWaiter();
    }

   private:
    CapacityLimiter& limiter_;
  };

  // The last permit may exceed the capacity. REQUIRES: the limiter outlives the permit.
  Task<Permit> Acquire(size_t amount = 1) {
    // A waiter that is cancelled after its notification passes it on too.
    const absl::Cleanup notify_next_waiter = [this] { NotifyNextWaiter(); };
    while (!HasCapacity()) co_await released_.Wait();
    used_amount_ += amount;
    co_return Permit(this, {amount});
  }

  Task<> WaitUntilUnused(TimePoint deadline) {
    if (used_amount_ > 0) co_await unused_.Wait(deadline);
  }

 private:
  bool HasCapacity() const { return used_amount_ < capacity_ && suspension_count_ == 0; }
  void NotifyNextWaiter() {
    if (used_amount_ == 0) unused_.NotifyAll();
    if (HasCapacity()) released_.NotifyOne();
  }

  size_t capacity_;
  size_t used_amount_ = 0;
  size_t suspension_count_ = 0;
  Signal released_;
  Signal unused_;
};

}  // namespace mendfs
