// The fault of FaultInjector that lets a missed log outlive the tombstones of its keys.
#include "rpc/call.h"
#include "simulation/fault_injector.h"

namespace mendfs {

// Returns once the backlog that `source_index` has for `server_index` shrinks, or after a few sweeps.
Task<> FaultInjector::WaitForCatchUpProgress(size_t source_index, size_t server_index) {
  SimulatedHost& host = administrator_.host;
  const Timing& timing = scenario_.cluster.timing;
  ReplicaSet& set = administrator_.GetSession().cluster.GetSet(server_index / kReplicaCount);
  const TimePoint deadline = host.GetTime() + timing.connection_timeout + 8 * timing.digest_interval;
  for (uint64_t previous_count = 0; host.GetTime() < deadline;) {
    const Outcome<ServerStatus> status =
        co_await CallReplica(set, source_index % kReplicaCount, StatusRequest{}, deadline);
    if (!status) co_return;
    const uint64_t key_count = status->backlogs[server_index % kReplicaCount].key_count;
    if (key_count < std::exchange(previous_count, key_count) || key_count == 0) co_return;
    co_await host.Sleep(scenario_.cluster.disk.max_latency / 2);
  }
}

// The server misses some changes. Then either no peer reaches it, although clients do, or it gets only the
// newest rows of one peer's log. That lasts until the tombstones are old enough to drop.
Task<> FaultInjector::InterruptCatchUp(size_t server_index) {
  const bool is_spare =
      scenario_.cluster.spare_count > 0 && server_index / kReplicaCount >= scenario_.cluster.set_count;
  if (is_spare || std::exchange(is_catch_up_interrupted_, true)) co_return;
  SimulatedHost& host = administrator_.host;
  const Duration lifetime = scenario_.cluster.timing.history_lifetime;
  SimulatedHost* server = &cluster_.servers[server_index].host;
  const size_t source_index = GetPeerServerIndexes(server_index)[0];
  SimulatedHost* source = &cluster_.servers[source_index].host;
  const std::vector<Link> client_links = BlockLinks(GetClientHosts(), {server}, true);
  std::vector<Link> source_links = BlockLinks({source}, {server}, true);
  const std::vector<Link> other_links = BlockLinks({&GetSetMember(server_index, 2).host}, {server}, true);
  co_await host.Sleep(random_.DrawDuration(lifetime / 4, 2 * lifetime));
  const bool delivers_newest_rows = scenario_.max_scan_row_count != SIZE_MAX;
  if (delivers_newest_rows) {
    UnblockLinks(source_links);
    co_await WaitForCatchUpProgress(source_index, server_index);
    source_links = BlockLinks({source}, {server}, true);
    cluster_.fabric.ResetConnections(*server);
    UnblockLinks(other_links);
  }
  UnblockLinks(client_links);
  co_await host.Sleep(3 * lifetime);
  UnblockLinks(source_links);
  if (!delivers_newest_rows) UnblockLinks(other_links);
  is_catch_up_interrupted_ = false;
}

}  // namespace mendfs
