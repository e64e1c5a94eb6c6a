#include "server/heal/heal_context.h"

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

SetRegisters& HealContext::GetOwnRegisters() {
  ClusterClient& cluster = GetSession().cluster;
  if (own_registers_) return *own_registers_;
  own_registers_.emplace(cluster, replica.identity.GetSetIndex(), RequestFlags{.is_replication = true});
  // Otherwise an undecided entry under a closed guard could never be repaired.
  own_registers_->GetProposer().resolve_guard = session_.proposer.resolve_guard;
  return *own_registers_;
}

}  // namespace mendfs
