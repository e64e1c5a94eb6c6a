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
  // For a caller that has joined the node's lease, if `attempt` is not null.
  Task<Result<>> WaitForTurn(const PageLeases::Attempt* attempt);

 private:
  bool TryTakeTurn();

  Adapter& adapter_;
  NodeId node_id_;
  std::list<AccessMode>& accesses_;
  std::list<AccessMode>::iterator position_;
};

// Returns a PageAccess for a page read, once it has the turn. See PageAccess::WaitForTurn for `attempt`.
Task<Result<PageLeases::Turn>> WaitForReadTurn(Adapter& adapter, NodeId node_id,
                                               const PageLeases::Attempt* attempt = nullptr);

// Must directly precede a reload that lowers i_size, which may wait for the page of a READ. That READ could
// not be answered once the file has grown; see IsTruncatingPageBelow. So own changes wait until the reload
// has ended, or for a lease duration, and page reads pass them. `turn` is from WaitForReadTurn.
void KeepTurnForLowering(Adapter& adapter, NodeId node_id, PageLeases::Turn turn);

}  // namespace mendfs::fuse
