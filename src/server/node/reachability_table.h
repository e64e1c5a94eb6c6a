// The latest ReachabilityReport of each connected client.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <vector>

#include "cluster/timing.h"
#include "rpc/rpc_server.h"
#include "server/node/channel_table.h"

namespace mendfs {

class ReachabilityTable {
 public:
  ReachabilityTable(Scheduler& scheduler, const Timing& timing, RpcServer& rpc_server,
                    const ChannelTable& channels)
      : scheduler_(scheduler), timing_(timing), rpc_server_(rpc_server), channels_(channels) {}

  void AddReport(const Caller& caller, ReachabilityReport report);
  // Removes the reports of disconnected channels, and the failures that a client has stopped renewing.
  Task<> EvictPeriodically();
  // Sends `message` to each client, and waits until all have reported a later probe. A frozen client never
  // does, so the wait ends after Timing::quorum_timeout.
  Task<> SurveyClients(Fragments message);

  uint32_t CountClients() const;
  std::vector<ClientFailure> ListFailures() const;

 private:
  struct Entry {
    ChannelId channel_id = 0;
    ReachabilityReport report;
    TimePoint probe_time;
    TimePoint report_time;
  };
  using Group = absl::btree_map<uint64_t, Entry>;  // By client id.

  Scheduler& scheduler_;
  const Timing& timing_;
  RpcServer& rpc_server_;
  const ChannelTable& channels_;
  // By the bit mask of the replicas that the clients report an error for, and above it the small_packet_mask.
  std::array<Group, size_t{1} << (2 * kReplicaCount)> groups_;
};

}  // namespace mendfs
