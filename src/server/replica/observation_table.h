// Which directory times the readers of an entry or a shard may have seen. A reader that has missed a change
// asked two replicas that lacked it, and one of them acknowledges the change later. Its reply carries the
// clock from this table, which tells the writer whether its stamp may be hidden. See
// client/directory/late_timestamps.h.
#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>
#include <vector>

#include "protocol/keys.h"

namespace mendfs {

class ObservationTable {
 public:
  // Precedes each read and accept of a voting replica, whose clock has that of a peer by then. The first call
  // stands for the observations that a restart has lost.
  void Start(LogicalClock& clock) {
    if (start_clock_ == 0) start_clock_ = clock.Tick();
  }

  // A reader of the entry, or of the guard's shard, may have seen the stamps up to `clock`.
  void Record(std::string_view key, Clock clock) {
    Clock& recorded = clocks_[GetIndex(key)];
    recorded = std::max(recorded, clock);
  }

  // At or above every clock that has been recorded for the entry or its shard.
  Clock GetClock(std::string_view entry_key) const {
    return std::max({start_clock_, clocks_[GetIndex(entry_key)], clocks_[GetIndex(GetGuardKey(entry_key))]});
  }

 private:
  // A collision within the flight time of an accept costs its writer one read.
  static constexpr size_t kBucketCount = 16384;

  static size_t GetIndex(std::string_view key) { return HashBytes(key) % kBucketCount; }

  Clock start_clock_ = 0;
  std::vector<Clock> clocks_ = std::vector<Clock>(kBucketCount);
};

}  // namespace mendfs
