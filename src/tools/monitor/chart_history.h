// The recent backlog and latency of the whole cluster, for the charts of the status page.
#pragma once

#include <deque>

#include "tools/admin/reports.h"

namespace mendfs {

class ChartHistory {
 public:
  // Adds one point for the interval between the summaries, and drops the oldest beyond a fixed count.
  void AddPoint(WallTime time, const HealSummary& earlier, const HealSummary& later);
  const std::deque<Report>& GetPoints() const { return points_; }

 private:
  std::deque<Report> points_;
};

}  // namespace mendfs
