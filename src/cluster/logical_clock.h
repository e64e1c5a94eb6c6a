// The cluster's logical clock. It advances with monotonic time and jumps forward to every clock that it
// observes. It never reads the wall clock, so skew and jumps of wall clocks do not reach the protocol.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/scheduler.h"

namespace mendfs {

// Nanoseconds that the cluster has been running, approximately.
using Clock = uint64_t;

// Larger values are refused as malformed, so that arithmetic on clocks cannot overflow.
inline constexpr Clock kMaxClock = Clock{1} << 62U;

class LogicalClock {
 public:
  explicit LogicalClock(Scheduler& scheduler) : scheduler_(scheduler), read_time_(scheduler.GetTime()) {}

  // Returns a value above every value returned or observed so far.
  Clock Tick() {
    const TimePoint now = scheduler_.GetTime();
    last_value_ = std::max(last_value_ + 1, base_value_ + (now - read_time_).count());
    return last_value_;
  }

  void Observe(Clock clock) {
    if (clock <= last_value_ || clock <= Tick()) return;
    base_value_ = last_value_ = clock;
    read_time_ = scheduler_.GetTime();
  }

  // Returns the time since `clock`, or zero if it is in the future.
  Duration GetAge(Clock clock) {
    const Clock now = Tick();
    return Duration(now - std::min(now, clock));
  }

 private:
  Scheduler& scheduler_;
  TimePoint read_time_;  // When the clock had base_value_.
  Clock base_value_ = 0;
  Clock last_value_ = 0;
};

}  // namespace mendfs
