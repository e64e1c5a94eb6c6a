// Decides when an event loop polls instead of sleeping. A wake-up costs the sender and the receiver more than
// the handling of a small message. See journal/mount-speed.md.
#pragma once

#include "base/scheduler.h"

namespace mendfs {

class PollPolicy {
 public:
  void RecordTurn(TimePoint start_time, TimePoint end_time);
  // `duration` is how long the processor was away after a yield.
  void RecordYield(TimePoint now, Duration duration);
  void Disable() { is_enabled_ = false; }
  bool ShouldPoll(TimePoint now) const {
    return is_enabled_ && now < poll_deadline_ && now >= suspension_end_;
  }

 private:
  bool is_enabled_ = true;
  TimePoint last_end_time_;
  TimePoint poll_deadline_;
  TimePoint suspension_end_;
  Duration average_busy_time_{};
  Duration average_idle_time_{};
};

}  // namespace mendfs
