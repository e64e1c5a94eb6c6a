// The periods in which clients may have been unable to reach servers that reached each other.
#pragma once

#include <algorithm>
#include <deque>

#include "support/simulation.h"

namespace mendfs {

class SilenceLog {
 public:
  explicit SilenceLog(const Simulation& simulation) : simulation_(simulation) {}

  Duration GetTime() const { return simulation_.GetTrueTime(); }
  // Returns the argument of EndPeriod.
  size_t BeginPeriod() {
    periods_.push_back({GetTime(), Duration::max()});
    return periods_.size() - 1;
  }
  void EndPeriod(size_t index, Duration delay = {}) { periods_[index].end = GetTime() + delay; }

  // Overlapping periods count repeatedly.
  Duration SumSince(Duration start_time) const {
    Duration sum{};
    for (const auto& [begin, end] : periods_)
      sum += std::max(std::min(end, GetTime()) - std::max(begin, start_time), Duration::zero());
    return sum;
  }

 private:
  struct Period {
    Duration begin;
    Duration end;
  };

  const Simulation& simulation_;
  std::deque<Period> periods_;
};

}  // namespace mendfs
