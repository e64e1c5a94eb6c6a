#include "heal/heal_context.h"

#include <algorithm>

namespace mendfs {

ReplicaSet& HealContext::GetPeers() {
  ReplicaSet& set = peer_connections_.GetSet(replica.identity.GetSetIndex());
  set.MergeMembership(replica.identity.GetMetadata().membership);
  return set;
}

Session& HealContext::GetSession() {
  ReplicaSet& set = session_.cluster.GetSet(replica.identity.GetSetIndex());
  set.MergeMembership(replica.identity.GetMetadata().membership);
  set.ObserveEpoch(replica.identity.GetEpoch());
  session_.cluster.clock.Observe(replica.identity.GetClock().Tick());
  return session_;
}

Task<> HealContext::FinishStep(Step step) const {
  const Step end = BeginStep();
  if (end.foreground_request_count == step.foreground_request_count) co_return;
  co_await scheduler.Sleep(std::min(end.start_time - step.start_time, replica.timing.digest_interval));
}

}  // namespace mendfs
