// When the leases of each slot end, and by when those of a slot that is being moved must end. See
// SetLeaseDeadlineRequest.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "cluster/cluster_map.h"

namespace mendfs {

class LeaseDeadlines {
 public:
  explicit LeaseDeadlines(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void SetDeadline(Slot slot, Duration delay, Duration hold_duration) {
    const TimePoint now = scheduler_.GetTime();
    deadlines_[slot] = {now + delay, now + delay + hold_duration};
  }
  void ClearDeadline(Slot slot) { deadlines_.erase(slot); }

  // Returns how much of `duration` a new lease may have, which may be zero.
  Duration LimitDuration(Slot slot, Duration duration) const {
    const auto deadline = deadlines_.empty() ? deadlines_.end() : deadlines_.find(slot);
    if (deadline == deadlines_.end()) return duration;
    const TimePoint now = scheduler_.GetTime();
    if (now >= deadline->second.hold_end_time) return duration;
    return std::clamp(deadline->second.time - now, Duration::zero(), duration);
  }
  // Follows the grant, so that its own reading of the time is not earlier.
  void RecordLease(Slot slot, Duration duration) {
    if (duration > Duration::zero())
      expiries_[slot] = std::max(expiries_[slot], scheduler_.GetTime() + duration);
  }
  // Until the last lease of the slot expires. A release does not shorten it.
  Duration GetRemainingDuration(Slot slot) const {
    const TimePoint now = scheduler_.GetTime();
    return std::max(expiries_[slot], now) - now;
  }

 private:
  struct Deadline {
    TimePoint time;
    TimePoint hold_end_time;
  };

  const Scheduler& scheduler_;
  absl::flat_hash_map<Slot, Deadline> deadlines_;
  std::vector<TimePoint> expiries_ = std::vector<TimePoint>(kSlotCount, TimePoint::min());
};

}  // namespace mendfs
