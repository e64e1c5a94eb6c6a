// Orders the requests that read or change a node's pages.
#pragma once

#include <list>

#include "fuse/adapter.h"

namespace mendfs::fuse {

// The set whose outage prolongs the waits of the node's requests.
ReplicaSet& GetSetOfNode(Adapter& adapter, NodeId node_id);
// For a wait on Adapter::node_progress.
OutageWait MakeOutageWait(Adapter& adapter, NodeId node_id);

// Orders a node's page reads, saves, own changes and updates by arrival. Only page reads overlap each other.
// The holder must not wait for the kernel.
class PageAccess {
 public:
  PageAccess(Adapter& adapter, NodeId node_id, AccessMode mode);
  PageAccess(const PageAccess&) = delete;
  PageAccess& operator=(const PageAccess&) = delete;
  ~PageAccess();

  Task<Result<>> WaitForTurn();

 private:
  bool HasTurn() const;

  Adapter& adapter_;
  NodeId node_id_;
  std::list<AccessMode>& accesses_;
  std::list<AccessMode>::iterator position_;
};

}  // namespace mendfs::fuse
