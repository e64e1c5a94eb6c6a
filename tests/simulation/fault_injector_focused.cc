// The faults of FaultInjector that script several steps to reach one rare state.
#include "admin/replace_server.h"
#include "simulation/fault_injector.h"

namespace mendfs {

// Separates a client's prepare from its accept by the eviction of the promise, or by a restart.
Task<> FaultInjector::PauseAllClients(size_t server_index) {
  SimulatedHost& host = administrator_.host;
  const Timing& timing = scenario_.cluster.timing;
  co_await trigger_.Wait(host.GetTime() + scenario_.workload.max_pause);
  co_await host.Sleep(random_.DrawDuration(1us, 2 * scenario_.cluster.network.delay));
  std::vector<SimulatedHost*> clients;
  for (Workload::Client& client : workload_.GetClients()) clients.push_back(&client.process.host);
  for (SimulatedHost* client : clients) client->SetFrozen(true);
  co_await host.Sleep(scenario_.cluster.disk.max_latency + 2 * scenario_.cluster.network.delay);
  if (random_.DrawChance(0.5)) {
    cluster_.servers[server_index].Crash(CrashType::kProcess);
    cluster_.servers[server_index].Start();
  }
  co_await host.Sleep(random_.DrawDuration(2 * timing.lease_duration, 2 * timing.lease_duration + 15ms));
  while (!clients.empty()) {
    std::swap(clients[random_.DrawBelow(clients.size())], clients.back());
    clients.back()->SetFrozen(false);
    clients.pop_back();
    co_await host.Sleep(random_.DrawDuration(1ms, 8ms));
  }
}

// The operator takes the old machine for dead.
Task<Result<>> FaultInjector::AnnounceNewAddress(size_t server_index, const std::string& address) {
  Session& session = administrator_.GetSession();
  std::vector<ServerReport> reports = co_await GetServerStatuses(session);
  reports[server_index].status = MakeError(EHOSTUNREACH);
  CO_ASSIGN_OR_RETURN(const Membership membership,
                      PlanReplacement(SummarizeReports(std::move(reports), {}), server_index, address));
  co_return co_await AnnounceReplacement(session, server_index, membership);
}

// The old machine keeps serving clients, cut off from its peers, while the new one rebuilds and votes.
Task<> FaultInjector::ReplaceMachine(size_t server_index) {
  // Configuration files are not updated, so two addresses of the set must stay valid.
  std::optional<size_t>& replaced_index = sets_[server_index / kReplicaCount].replaced_server_index;
  if (replaced_index.value_or(server_index) != server_index) co_return co_await WipeDisk(server_index);
  replaced_index = server_index;
  SimulatedServer& server = cluster_.servers[server_index];
  const std::vector<Link> links = BlockLinks({&server.host}, GetServerHosts(), false);
  const std::string address = fmt::format("r{}:1", random_.Draw());
  while (!co_await AnnounceNewAddress(server_index, address)) co_await WaitForFaultDuration();
  SimulatedServer& replacement = cluster_.AddReplacement(server_index, address);
  co_await administrator_.host.Sleep(2 * scenario_.cluster.timing.lease_duration);
  co_await WaitForFaultDuration();
  UnblockLinks(links);
  co_await WaitForFaultDuration();
  server.TakeOver(replacement);
}

}  // namespace mendfs
