// The delay that an overload adds to a request, and the timeouts that follow from it. See
// journal/overload.md.
#pragma once

#include "cluster/timing.h"

namespace mendfs {

// A timeout that expires because requests queue makes its owner repeat work, which lengthens the queue. Such
// a timeout therefore grows by several times `delay`, because most of them span several rounds.
inline Duration ExtendTimeout(Duration timeout, Duration delay, const Timing& timing) {
  constexpr int kRoundCount = 8;
  return delay > timing.hedge_delay ? timeout + kRoundCount * delay : timeout;
}

// The longest recent delay.
class PeakDelay {
 public:
  PeakDelay(const Scheduler& scheduler, const Timing& timing) : scheduler_(scheduler), timing_(timing) {}

  void Record(Duration delay) {
    if (delay <= timing_.hedge_delay) return;
    record_time_ = scheduler_.GetRecentTime();
    if (delay < Get()) return;
    delay_ = delay;
    expiry_ = scheduler_.GetTime() + mendfs::ExtendTimeout(timing_.round_timeout, delay, timing_);
  }

  Duration Get() const {
    return delay_ > Duration() && scheduler_.GetRecentTime() < expiry_ ? delay_ : Duration();
  }
  // Of the latest delay above the hedge delay.
  TimePoint GetRecordTime() const { return record_time_; }
  Duration ExtendTimeout(Duration timeout) const { return mendfs::ExtendTimeout(timeout, Get(), timing_); }

 private:
  const Scheduler& scheduler_;
  const Timing& timing_;
  Duration delay_{};
  TimePoint expiry_;
  TimePoint record_time_ = TimePoint::min();
};

}  // namespace mendfs
