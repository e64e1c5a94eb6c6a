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

bool PageAccess::HasTurn() const {
  return std::all_of(accesses_.begin(), position_, [this](AccessMode mode) {
    return mode == AccessMode::kRead && *position_ == AccessMode::kRead;
  });
}

Task<Result<>> PageAccess::WaitForTurn() {
  if (HasTurn()) co_return {};
  for (OutageWait outage = MakeOutageWait(adapter_, node_id_); !HasTurn();
       co_await adapter_.node_progress.Wait())
    CO_RETURN_IF_ERROR(outage.CheckRefusal());
  co_return {};
}

}  // namespace mendfs::fuse
