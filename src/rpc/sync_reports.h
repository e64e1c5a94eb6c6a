// What the three replicas of a set have recently reported about the latency of their disks.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "cluster/membership.h"
#include "cluster/timing.h"

namespace mendfs {

class SyncReports {
 public:
  void Record(size_t replica_index, Duration latency, const Scheduler& scheduler) {
    reports_[replica_index].latency = latency;
    if (latency >= kMinRecordedLatency) reports_[replica_index].time = scheduler.GetTime();
  }

  Duration GetMaxLatency() const { return std::ranges::max(reports_, {}, &Report::latency).latency; }

  // The comparison is relative, so no replica is an outlier in a set whose disks are all slow.
  bool IsOutlier(size_t replica_index, Duration hedge_delay, const Scheduler& scheduler,
                 const Timing& timing) const {
    const auto get_latency = [&](size_t offset) {
      return reports_[(replica_index + offset) % kReplicaCount].latency;
    };
    // A replica that is asked last may not be asked at all, so its report has to expire.
    return get_latency(0) > std::max({hedge_delay, kMinOutlierFactor * get_latency(1),
                                      kMinOutlierFactor * get_latency(2)}) &&
           reports_[replica_index].time > scheduler.GetRecentTime() - timing.disk_stall_timeout / 2;
  }

 private:
  static constexpr int kMinOutlierFactor = 4;
  // Saves a reading of the clock for each reply of a fast disk.
  static constexpr Duration kMinRecordedLatency = 1ms;

  struct Report {
    Duration latency{};
    TimePoint time = TimePoint::min();
  };

  std::array<Report, kReplicaCount> reports_;
};

}  // namespace mendfs
