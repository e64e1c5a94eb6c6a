#include "fuse/page_cache/page_access.h"

#include <algorithm>

namespace mendfs::fuse {

ReplicaSet& GetSetOfNode(Adapter& adapter, NodeId node_id) {
  return adapter.session.cluster.GetSetOfKey(MakeInodeKey(adapter.nodes.GetFileId(node_id)));
}

OutageWait MakeOutageWait(Adapter& adapter, NodeId node_id) {
  return {adapter.session.cluster, MakeInodeKey(adapter.nodes.GetFileId(node_id)), adapter.node_progress};
}

PageAccess::PageAccess(Adapter& adapter, NodeId node_id, AccessMode mode)
    : adapter_(adapter),
      node_id_(node_id),
      accesses_(adapter.nodes.GetState(node_id).accesses),
      position_(accesses_.insert(accesses_.end(), mode)) {}

PageAccess::~PageAccess() {
  accesses_.erase(position_);
  if (!accesses_.empty()) adapter_.node_progress.NotifyAll();
}

bool PageAccess::TryTakeTurn() {
  NodeState& node = adapter_.nodes.GetState(node_id_);
  if (node.lowering_turn != nullptr && adapter_.scheduler.GetTime() >= node.lowering_turn_deadline)
    node.lowering_turn.reset();
  if (node.lowering_turn != nullptr && *position_ == AccessMode::kRead)
    accesses_.splice(accesses_.begin(), accesses_, position_);
  return std::all_of(accesses_.begin(), position_, [this](AccessMode mode) {
    return mode == AccessMode::kRead && *position_ == AccessMode::kRead;
  });
}

Task<Result<>> PageAccess::WaitForTurn() {
  if (TryTakeTurn()) co_return {};
  const NodeState& node = adapter_.nodes.GetState(node_id_);
  for (OutageWait outage = MakeOutageWait(adapter_, node_id_); !TryTakeTurn();
       co_await adapter_.node_progress.Wait(node.lowering_turn != nullptr ? node.lowering_turn_deadline
                                                                          : kNoDeadline))
    CO_RETURN_IF_ERROR(outage.CheckRefusal());
  co_return {};
}

Task<Result<>> PageAccess::WaitForTurn(const PageLeases::Attempt* attempt) {
  return attempt == nullptr || TryTakeTurn() ? WaitForTurn()
                                             : attempt->WaitWithoutDelayingRecall(WaitForTurn());
}

Task<Result<PageLeases::Turn>> WaitForReadTurn(Adapter& adapter, NodeId node_id,
                                               const PageLeases::Attempt* attempt) {
  const auto access = std::make_shared<PageAccess>(adapter, node_id, AccessMode::kRead);
  CO_RETURN_IF_ERROR(co_await access->WaitForTurn(attempt));
  co_return access;
}

void KeepTurnForLowering(Adapter& adapter, NodeId node_id, PageLeases::Turn turn) {
  NodeState& node = adapter.nodes.GetState(node_id);
  if (node.lowering_turn != nullptr) return;
  node.lowering_turn = std::move(turn);
  node.lowering_turn_deadline = adapter.scheduler.GetTime() + adapter.session.cluster.timing.lease_duration;
  adapter.node_progress.NotifyAll();
}

}  // namespace mendfs::fuse
