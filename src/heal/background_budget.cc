#include "heal/background_budget.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr double kMinTimeRatio = 0.125;
// Deleting an orphan takes about as long as this many accepts.
constexpr double kAcceptsPerDeletion = 3;
constexpr double kAveragedIntervalCount = 16;
// The pending tables of a healthy set stay below this.
constexpr uint64_t kDegradedRowCount = 4096;

bool IsDegraded(const Replica& replica) {
  return replica.IsCatchingUp() || std::ranges::any_of(replica.identity.GetPeerIndexes(), [&](size_t index) {
           return replica.store.GetRowCount(replica.records.GetWorkTables().GetPendingTable(index)) >=
                  kDegradedRowCount;
         });
}

}  // namespace

// Deletions must keep up with the unlinks that cause them. They may lag in a degraded set, where requests
// cost more, as long as there is space.
Task<> UpdateBackgroundBudget(Replica& replica) {
  for (double orphan_share = 0;;) {
    const bool may_lag = IsDegraded(replica) && replica.store.GetSpaceLevel() == SpaceLevel::kAvailable;
    replica.scheduler.SetBackgroundBudget(
        {replica.timing.repair_step, kMinTimeRatio + (may_lag ? 0 : kAcceptsPerDeletion * orphan_share)});
    const uint64_t accept_count = replica.counters.accept_count;
    const uint64_t orphan_count = replica.records.GetCreatedOrphanCount();
    co_await replica.scheduler.Sleep(replica.timing.digest_interval);
    const double latest_share = static_cast<double>(replica.records.GetCreatedOrphanCount() - orphan_count) /
                                static_cast<double>(replica.counters.accept_count - accept_count + 1);
    orphan_share += (latest_share - orphan_share) / kAveragedIntervalCount;
  }
}

}  // namespace mendfs
