#include "simulation/upgrade_check.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "tools/admin/upgrade.h"

namespace mendfs {

UpgradeChecker::UpgradeChecker(SimulatedCluster& cluster, Random& random)
    : cluster_(cluster),
      random_(random),
      administrator_(cluster.AddClient("upgrader", Role::kAdmin)),
      older_client_(cluster.AddClient("older")) {
  older_client_.max_feature_level = 0;
  older_client_.Restart(CrashType::kProcess);
  tasks_.Spawn(FinalizeWithCrashes());
  for (size_t index = 0; index < older_client_.GetSession().cluster.GetSetCount(); ++index)
    tasks_.Spawn(KeepCallingAsOlderClient(index));
}

Task<> UpgradeChecker::WaitForFinalization() {
  while (!is_finalized_) co_await older_client_.host.Sleep(10ms);
  tasks_.CancelAll();
  was_level_usable_ = true;
  for (size_t index = 0; index < older_client_.GetSession().cluster.GetSetCount(); ++index)
    co_await CallAsOlderClient(index);
}

Task<> UpgradeChecker::FinalizeWithCrashes() {
  Scheduler& scheduler = older_client_.host;
  co_await scheduler.Sleep(random_.DrawDuration(10ms, 3s));
  while (!is_finalized_) {
    const bool crashes = random_.DrawChance(0.5);
    administrator_.tasks.Spawn(Finalize(/*loses_servers=*/crashes && random_.DrawChance(0.5)));
    const TimePoint crash_time =
        crashes ? scheduler.GetTime() + random_.DrawDuration(1ms, 100ms) : kNoDeadline;
    while (!administrator_.tasks.IsEmpty() && scheduler.GetTime() < crash_time) co_await scheduler.Sleep(1ms);
    if (!administrator_.tasks.IsEmpty()) CountBranch("finalization crashed");
    administrator_.Restart(CrashType::kProcess);
    for (const SimulatedHost* host : std::exchange(blocked_hosts_, {}))
      cluster_.fabric.Unblock(administrator_.host, *host);
    co_await scheduler.Sleep(random_.DrawDuration(1ms, 300ms));
  }
}

Task<> UpgradeChecker::Finalize(bool loses_servers) {
  const UpgradeStatus status = co_await FetchUpgradeStatus(administrator_.GetSession());
  for (const SimulatedServer& server : cluster_.servers) {
    if (loses_servers && random_.DrawChance(0.6))
      cluster_.fabric.Block(administrator_.host, *blocked_hosts_.emplace_back(&server.host));
  }
  is_finalized_ =
      (co_await FinalizeUpgrade(administrator_.GetSession(), status, /*is_forced=*/true)).has_value();
}

Task<> UpgradeChecker::CallAsOlderClient(size_t set_index) {
  was_level_usable_ |= std::ranges::any_of(
      cluster_.servers, [](const SimulatedServer& server) { return server.GetFeatureLevels().usable > 0; });
  const bool must_fail = was_level_usable_;
  Call call(older_client_.GetSession().cluster.GetSet(set_index), PingRequest{});
  if (co_await call.GatherQuorum({}) && must_fail)
    verdict_ = MakeError(EILSEQ, "set {} serves a client of level 0 although level 1 is usable", set_index);
}

Task<> UpgradeChecker::KeepCallingAsOlderClient(size_t set_index) {
  while (true) {
    co_await older_client_.host.Sleep(random_.DrawDuration(1ms, 100ms));
    co_await CallAsOlderClient(set_index);
  }
}

}  // namespace mendfs
