// Bounds how fast clients raise a replica's logical clock. Every process adopts the highest clock that it
// sees, so a clock that reached kMaxClock would stop the cluster.
#pragma once

#include <algorithm>
#include <utility>

#include "cluster/logical_clock.h"

namespace mendfs {

// Any clock in the lower half of the range is admitted, which lets a set return after years. In the upper
// half, which only a faulty client reaches, the steps come from a token bucket.
class ClockLimit {
 public:
  static constexpr Clock kMaxFreeClock = kMaxClock / 2;
  static constexpr Duration kMaxStep = 1min;
  // The bucket gains this fraction of the elapsed time, which exceeds the tolerated difference of clock
  // rates.
  static constexpr int kRefillDivisor = 16;

  ClockLimit(Scheduler& scheduler, LogicalClock& clock) : scheduler_(scheduler), clock_(clock) {}

  // Returns false if `clock` is too far ahead.
  bool AdmitClock(Clock clock) {
    if (clock <= kMaxFreeClock) return true;
    if (clock > kMaxClock) return false;
    const TimePoint now = scheduler_.GetTime();
    allowance_ = std::min(kMaxStep, allowance_ + ((now - std::exchange(refill_time_, now)) / kRefillDivisor));
    const Duration step(clock - std::min(clock, std::max(clock_.Tick(), kMaxFreeClock)));
    if (step > allowance_) {
      has_refused_ = true;
      return false;
    }
    allowance_ -= step;
    clock_.Observe(clock);
    return true;
  }

  // True if a clock was refused since the previous call. Another set may have issued it.
  bool TakeRefusal() { return std::exchange(has_refused_, false); }

 private:
  Scheduler& scheduler_;
  LogicalClock& clock_;
  TimePoint refill_time_ = scheduler_.GetTime();
  Duration allowance_ = kMaxStep;
  bool has_refused_ = false;
};

}  // namespace mendfs
