#include "server/heal/background_throttle.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr double kMinTimeRatio = 1.0 / 16;
// A publish needs about 15 turns of the event loop.
constexpr int kStepsPerTargetTurn = 3;
// Deleting an orphan takes at most as long as this many accepts.
constexpr double kAcceptsPerDeletion = 4;
constexpr double kAveragedIntervalCount = 16;
constexpr int kRepairWeightWhileCleanupMayLag = 15;
// While there is space, cleanup gets more than the minimum only on a server that is mostly idle.
constexpr int kStepDivisorWhileCleanupMayLag = 2;
// The pending tables of a healthy set stay below this.
constexpr uint64_t kDegradedRowCount = 4096;

void UpdateAverage(double& average, double sample) { average += (sample - average) / kAveragedIntervalCount; }

bool IsDegraded(const Replica& replica) {
  return replica.IsCatchingUp() || std::ranges::any_of(replica.identity.GetPeerIndexes(), [&](size_t index) {
           return replica.records.GetWorkTables().CountMissedKeys(index) >= kDegradedRowCount;
         });
}

}  // namespace

// Deletions must keep up with the unlinks that cause them, but a backlog of them waits for idle time as long
// as there is space. They may also lag in a degraded set, where requests cost more.
Task<> UpdateStepLimits(Replica& replica) {
  const WorkTables& work_tables = replica.records.GetWorkTables();
  double orphans_per_interval = 0;
  double accepts_per_interval = 0;
  double backlog_growth = 0;
  while (true) {
    const double max_growth = kAveragedIntervalCount * orphans_per_interval + 1;
    const bool is_degraded = IsDegraded(replica);
    const bool has_space = replica.store.GetSpaceLevel() == SpaceLevel::kAvailable;
    backlog_growth = is_degraded ? 0 : std::clamp(backlog_growth, 0.0, max_growth);
    const double backlog_ratio = has_space ? backlog_growth / max_growth : 1;
    const double deletion_ratio = kAcceptsPerDeletion * orphans_per_interval / (accepts_per_interval + 1);
    StepLimits limits{.step = replica.timing.repair_step,
                      .target_turn = kStepsPerTargetTurn * replica.timing.repair_step,
                      .min_time_ratio = kMinTimeRatio + backlog_ratio * deletion_ratio};
    if (is_degraded && has_space) limits.repair_weight = kRepairWeightWhileCleanupMayLag;
    if (has_space) limits.cleanup_target_turn = limits.step / kStepDivisorWhileCleanupMayLag;
    replica.scheduler.SetStepLimits(limits);
    const auto accept_count = static_cast<double>(replica.counters.accept_count);
    const auto orphan_count = static_cast<double>(replica.records.GetCreatedOrphanCount());
    backlog_growth -= static_cast<double>(work_tables.GetUnsettledCount());
    co_await replica.scheduler.Sleep(replica.timing.digest_interval);
    backlog_growth += static_cast<double>(work_tables.GetUnsettledCount());
    UpdateAverage(accepts_per_interval, static_cast<double>(replica.counters.accept_count) - accept_count);
    UpdateAverage(orphans_per_interval,
                  static_cast<double>(replica.records.GetCreatedOrphanCount()) - orphan_count);
  }
}

}  // namespace mendfs
