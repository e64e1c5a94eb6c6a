// The page leases of this server's connections. They delay no accept: a writer recalls them after its commit.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <utility>
#include <vector>

#include "base/scheduler.h"
#include "base/task.h"
#include "rpc/rpc_server.h"

namespace mendfs {

class PageLeaseTable {
 public:
  PageLeaseTable(Scheduler& scheduler, Duration recall_timeout, RpcServer& rpc_server)
      : scheduler_(scheduler), recall_timeout_(recall_timeout), rpc_server_(rpc_server) {}

  // Adds no lease beyond kMaxPageLeaseCount.
  void ChangeLeases(ConnectionId connection_id, const ChangePageLeasesRequest& request);
  // See CheckPageLeasesRequest.
  uint64_t CheckLeases(ConnectionId connection_id);
  // See AcceptReply::page_holder_ids.
  std::vector<ProposerId> SampleHolders(const Key& key) const;
  // Sends `message` to the holders. One that sends nothing until the timeout loses all its leases.
  Task<> RecallPages(const RecallPagesRequest& request, Fragments message);
  void ConfirmRecall(ConnectionId connection_id, const ConfirmPageRecallRequest& request);
  void EvictClosedConnections();

 private:
  struct Holder {
    ProposerId client_id = 0;
    absl::btree_set<FileId> file_ids;
    uint64_t checksum = 0;
    TimePoint request_time;
  };

  struct Recall {
    Version version;
    Signal confirmed;
    absl::btree_set<ConnectionId> pending_ids;
  };

  // Returns null if the connection has never had a lease.
  Holder* RecordRequest(ConnectionId connection_id);
  void EraseHolder(ConnectionId connection_id);

  Scheduler& scheduler_;
  Duration recall_timeout_;
  RpcServer& rpc_server_;
  std::map<ConnectionId, Holder> holders_;
  absl::btree_set<std::pair<FileId, ConnectionId>> leases_;
  std::multimap<FileId, Recall*> recalls_;
};

}  // namespace mendfs
