#include "server/heal/moves/move_context.h"

#include "cluster/layout.h"

namespace mendfs {

ReplicaSet& MoveContext::GetSet(size_t set_index, ImportPriority priority) {
  ReplicaSet& set = GetCluster().GetSet(set_index);
  if (priority == ImportPriority::kUrgent) return set;
  ClusterClient& bulk_cluster = heal.GetPeers().GetCluster();
  if (set_index >= bulk_cluster.GetSetCount()) bulk_cluster.MergeLayout(GetCluster().map.encoded_layout);
  ReplicaSet& bulk_set = bulk_cluster.GetSet(set_index);
  bulk_set.MergeMembership(set.GetMembership());
  bulk_set.ObserveEpoch(set.GetEpoch());
  set.ObserveEpoch(bulk_set.GetEpoch());
  return bulk_set;
}

SetRegisters& MoveContext::GetRegisters(size_t set_index) {
  return registers_.try_emplace(set_index, GetCluster(), set_index).first->second;
}

Ballot MoveContext::MakeBallot(const ReplicaSet& set) {
  Session& session = heal.GetSession();
  session.cluster.clock.Observe(heal.GetPeers().GetCluster().clock.Tick());
  return {set.GetEpoch(), session.cluster.clock.Tick(), session.proposer.GetId()};
}

size_t MoveContext::GetTargetSet(Slot slot) {
  const ClusterMap& map = GetCluster().map;
  return map.GetLayout().GetTargetSet(map, slot);
}

bool MoveContext::IsPaused() { return GetCluster().map.GetLayout().is_paused; }

}  // namespace mendfs
