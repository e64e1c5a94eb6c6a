#include "server/replica/disk_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// The rest of an exhausted reserve is for the deletions that end that state.
bool MayWriteProbe(const Store& store) { return store.GetSpaceLevel() != SpaceLevel::kExhausted; }

Task<> WithdrawVoteUntilSync(Replica& replica) {
  CountBranch("disk stalled");
  const TimePoint start_time = replica.scheduler.GetTime() - replica.store.GetSyncLatency().pending;
  spdlog::error("the disk has completed no write for {} ms; this server does not vote until it does",
                (replica.scheduler.GetTime() - start_time) / 1ms);
  replica.identity.SetStalled(true);
  co_await replica.store.WaitUntilDurable(replica.store.GetDurablePosition() + 1);
  replica.identity.SetStalled(false);
  spdlog::info("the disk has completed a write after {} ms",
               (replica.scheduler.GetTime() - start_time) / 1ms);
}

}  // namespace

Task<> MonitorDisk(Replica& replica) {
  const Timing& timing = replica.timing;
  Store& store = replica.store;
  while (true) {
    const LogPosition position = store.GetDurablePosition();
    co_await replica.scheduler.Sleep(
        std::min(timing.disk_probe_interval, timing.disk_stall_timeout - store.GetSyncLatency().pending));
    if (store.GetSyncLatency().pending >= timing.disk_stall_timeout) {
      co_await WithdrawVoteUntilSync(replica);
    } else if (store.GetDurablePosition() == position && MayWriteProbe(store)) {
      store.StartSync();
    }
  }
}

Task<> ProbeDisk(Replica& replica) {
  if (!MayWriteProbe(replica.store)) co_return;
  const LogPosition position = replica.store.GetDurablePosition();
  replica.store.StartSync();
  while (replica.store.GetDurablePosition() <= position && !replica.identity.IsStalled())
    co_await replica.scheduler.Sleep(replica.timing.hedge_delay);
}

}  // namespace mendfs
