// Decides from surveys whether one member is too slow to ever catch up. See journal/slow-servers.md.
#pragma once

#include <cstdint>
#include <optional>

#include "client/health/cluster_survey.h"

namespace mendfs {

// Both peers vote, and each holds the records of the other, with their blobs.
bool ArePeersCurrent(const ClusterSurvey& survey, size_t member_index, const Timing& timing);

// Judges consecutive intervals, so that single polls neither start nor end a lag.
class SlowMemberTracker {
 public:
  // To be called after each complete survey. `is_absent` polls count as silence instead.
  void ObserveSurvey(const ClusterSurvey& survey, size_t member_index, bool is_absent, TimePoint now,
                     const Timing& timing);
  // For how long the backlog has stayed above its initial size, while the member was slower than its current
  // peers.
  Duration GetLagDuration() const { return lag_duration_; }

 private:
  struct Interval {
    TimePoint start_time;
    uint64_t initial_backlog_count = 0;  // At the start of the lag.
    size_t poll_count = 0;
    size_t slow_poll_count = 0;
  };

  std::optional<Interval> interval_;  // Empty unless the member is behind.
  uint64_t audit_count_ = 0;          // Of the member's latest answer.
  Duration lag_duration_{};
};

}  // namespace mendfs
