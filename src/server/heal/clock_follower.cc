#include "server/heal/clock_follower.h"

#include "base/task_group.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

Task<> PingSet(HealContext& context, size_t set_index) {
  ClusterClient& cluster = context.GetSession().cluster;
  Call call(cluster.GetSet(set_index), PingRequest{});
  co_await call.GatherQuorum({.initial_count = kReplicaCount});
  context.replica.identity.GetClock().Observe(cluster.clock.Tick());
}

}  // namespace

Task<> FollowClusterClock(HealContext& context, ClockLimit& limit) {
  TaskGroup pings(context.scheduler);
  while (true) {
    co_await context.scheduler.Sleep(context.replica.timing.lease_duration);
    if (!limit.TakeRefusal()) continue;
    for (size_t index = 0; index < context.GetSession().cluster.GetSetCount(); ++index)
      pings.Spawn(PingSet(context, index));
    co_await pings.WaitForAll();
  }
}

}  // namespace mendfs
