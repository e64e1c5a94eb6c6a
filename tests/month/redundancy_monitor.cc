#include "month/redundancy_monitor.h"

#include <algorithm>
#include <span>

#include "tools/admin/heal_summary.h"

namespace mendfs {

Task<> MonitorRedundancy(Session& session, RedundancyTimes& times) {
  for (TimePoint sample_time = session.scheduler.GetTime();;) {
    co_await session.scheduler.Sleep(1s);
    const Result<HealSummary> summary = co_await FetchHealSummary(session);
    MENDFS_CHECK(summary);
    const Duration interval = summary->time - std::exchange(sample_time, summary->time);
    for (size_t set_index = 0; set_index < summary->sets.size(); ++set_index) {
      const auto members = std::span(summary->servers).subspan(set_index * kReplicaCount, kReplicaCount);
      if (summary->sets[set_index].voting_count < kQuorumSize) {
        times.without_quorum += interval;
      } else if (std::ranges::any_of(members, &ServerBacklog::NeedsRepair)) {
        times.with_two_copies += interval;
      }
    }
  }
}

}  // namespace mendfs
