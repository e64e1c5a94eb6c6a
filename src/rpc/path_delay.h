// The delay that a client's own machine or link adds to all its requests. A saturated client would otherwise
// take each set that has not answered yet for dead, and open further connections to it. See
// journal/overload.md.
#pragma once

#include <algorithm>
#include <vector>

#include "cluster/timing.h"

namespace mendfs {

class PathDelay {
 public:
  // So many sets are seldom slow together for reasons of their own.
  static constexpr size_t kSetCount = 8;

  PathDelay(const Scheduler& scheduler, const Timing& timing) : scheduler_(scheduler), timing_(timing) {}

  // The set has answered after all of its asked replicas were silent for `silence`.
  void RecordLateReply(size_t set_index, Duration silence) {
    const TimePoint now = scheduler_.GetTime();
    std::erase_if(samples_, [&](const Sample& sample) {
      return sample.set_index == set_index || sample.time < now - timing_.round_timeout;
    });
    samples_.push_back({set_index, now, silence});
    if (samples_.size() < kSetCount) return;
    if (const Duration delay = std::ranges::min(samples_, {}, &Sample::silence).silence; delay >= Get()) {
      delay_ = delay;
      expiry_ = now + timing_.round_timeout + delay;
    }
    samples_.erase(samples_.begin());
  }

  Duration Get() const {
    return delay_ > Duration() && scheduler_.GetRecentTime() < expiry_ ? delay_ : Duration();
  }

 private:
  struct Sample {
    size_t set_index = 0;
    TimePoint time;
    Duration silence{};
  };

  const Scheduler& scheduler_;
  const Timing& timing_;
  std::vector<Sample> samples_;
  Duration delay_{};
  TimePoint expiry_;
};

}  // namespace mendfs
