// The faults of FaultInjector that script several steps to reach one rare state.
#include "simulation/fault_injector.h"
#include "tools/admin/replace_server.h"

namespace mendfs {

SimulatedServer& FaultInjector::GetSetMember(size_t server_index, size_t offset) {
  return cluster_
      .servers[(server_index - server_index % kReplicaCount + (server_index + offset) % kReplicaCount) %
               cluster_.servers.size()];
}

// Separates a client's prepare from its accept by the eviction of the promise, or by a restart.
Task<> FaultInjector::PauseAllClients(size_t server_index) {
  SimulatedHost& host = administrator_.host;
  const Timing& timing = scenario_.cluster.timing;
  const TimePoint deadline = host.GetTime() + scenario_.workload.max_pause;
  if (random_.DrawChance(0.75)) {
    // Two clients then believe that they own the key.
    co_await takeover_.Wait(deadline);
  } else {
    co_await trigger_.Wait(deadline);
    co_await host.Sleep(random_.DrawDuration(1us, 2 * scenario_.cluster.network.delay));
  }
  std::vector<SimulatedHost*> clients = GetClientHosts();
  for (SimulatedHost* client : clients) client->SetFrozen(true);
  co_await host.Sleep(scenario_.cluster.disk.max_latency + 2 * scenario_.cluster.network.delay);
  const auto restart_count = random_.DrawOneOf<size_t>({0, 0, 1, kReplicaCount, kReplicaCount});
  for (size_t offset = 0; offset < restart_count; ++offset) {
    GetSetMember(server_index, offset).Crash(CrashType::kProcess);
    GetSetMember(server_index, offset).Start();
  }
  co_await host.Sleep(random_.DrawDuration(2 * timing.lease_duration, 2 * timing.lease_duration + 15ms));
  while (!clients.empty()) {
    std::swap(clients[random_.DrawBelow(clients.size())], clients.back());
    clients.back()->SetFrozen(false);
    clients.pop_back();
    co_await host.Sleep(random_.DrawDuration(1ms, 8ms));
  }
}

// The clients lose one replica, so that the latest blobs have two copies, and then a second one. The third
// holds an unchosen version for long enough that digests and audits process it.
Task<> FaultInjector::LimitAcceptsToOneReplica(size_t server_index) {
  SimulatedHost& host = administrator_.host;
  SimulatedHost& first = cluster_.servers[server_index].host;
  SimulatedHost& second = GetSetMember(server_index, random_.DrawBetween(1, 2)).host;
  const std::vector<Link> first_links = BlockLinks(GetClientHosts(), {&first}, true);
  co_await host.Sleep(random_.DrawDuration(1ms, 5ms));
  const std::vector<Link> second_links = BlockLinks(GetClientHosts(), {&second}, true);
  const Duration interval = scenario_.cluster.timing.digest_interval;
  co_await host.Sleep(random_.DrawDuration(interval, 4 * interval));
  if (random_.DrawChance(0.5)) {
    cluster_.fabric.ResetConnections(first);
    cluster_.fabric.ResetConnections(second);
  }
  UnblockLinks(first_links);
  UnblockLinks(second_links);
}

// A write fails after only one replica has stored it. The other two then choose a version without it.
Task<> FaultInjector::SupersedeFailedAccept(size_t server_index) {
  SimulatedHost& host = administrator_.host;
  const Timing& timing = scenario_.cluster.timing;
  SimulatedHost& holder = cluster_.servers[server_index].host;
  const std::vector<SimulatedHost*> others{&GetSetMember(server_index, 1).host,
                                           &GetSetMember(server_index, 2).host};
  const std::vector<Link> peer_links = BlockLinks({&holder}, others, false);
  const std::vector<Link> client_links = BlockLinks(GetClientHosts(), others, true);
  const auto count_failures = [this] {
    return std::ranges::count_if(history_, [](const RecordedOperation& operation) {
      return HasUnknownOutcome(operation) && operation.return_index != kNoEvent;
    });
  };
  const auto failure_count = count_failures();
  const TimePoint deadline = host.GetTime() + timing.operation_timeout;
  while (host.GetTime() < deadline && count_failures() == failure_count)
    co_await host.Sleep(timing.round_timeout / 4);
  for (SimulatedHost* other : others) cluster_.fabric.ResetConnections(*other);
  const std::vector<Link> holder_links = BlockLinks(GetClientHosts(), {&holder}, false);
  UnblockLinks(client_links);
  co_await host.Sleep(random_.DrawDuration(timing.round_timeout, timing.quorum_timeout));
  UnblockLinks(holder_links);
  UnblockLinks(peer_links);
}

// The tombstones that the server misses become old enough to drop before it returns.
Task<> FaultInjector::StopBeyondHistoryLifetime(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  server.Crash(DrawCrashType());
  co_await administrator_.host.Sleep(scenario_.cluster.timing.history_lifetime * 3 / 2);
  server.Start();
}

// The clients return after the servers, so a timer that has run during the outage expires before a renewal.
Task<> FaultInjector::IsolateServersBeyondAllTimers(size_t /*server_index*/) {
  if (std::exchange(has_isolated_all_servers_, true)) co_return;
  const Timing& timing = scenario_.cluster.timing;
  const std::vector<Link> client_links = BlockLinks(GetClientHosts(), GetServerHosts(), true);
  const std::vector<Link> server_links = BlockLinks(GetServerHosts(), GetServerHosts(), true);
  co_await administrator_.host.Sleep(timing.GetSilenceLimit() + 2 * timing.orphan_lifetime);
  UnblockLinks(server_links);
  const size_t period_index = workload_.GetSilences().BeginPeriod();
  co_await administrator_.host.Sleep(
      random_.DrawDuration(timing.orphan_lifetime / 8, timing.silent_client_lifetime / 2));
  UnblockLinks(client_links);
  workload_.GetSilences().EndPeriod(period_index);
}

// The operator takes the old machine for dead.
Task<Result<>> FaultInjector::AnnounceNewAddress(size_t server_index, const std::string& address) {
  Session& session = administrator_.GetSession();
  std::vector<ServerReport> reports = co_await GetServerStatuses(session);
  reports[server_index].status = MakeError(EHOSTUNREACH);
  CO_RETURN_IF_ERROR(CheckMove(SummarizeReports(std::move(reports), {}), server_index, address));
  co_return co_await MoveMember(session, server_index, address);
}

// The old machine keeps serving clients, cut off from its peers, while the new one rebuilds and votes.
Task<> FaultInjector::ReplaceMachine(size_t server_index) {
  if (scenario_.spare_use != SpareUse::kNone) co_return co_await WipeDisk(server_index);
  // Configuration files are not updated, so two addresses of the set must stay valid.
  std::optional<size_t>& replaced_index = sets_[server_index / kReplicaCount].replaced_server_index;
  if (replaced_index.value_or(server_index) != server_index) co_return co_await WipeDisk(server_index);
  replaced_index = server_index;
  SimulatedServer& server = cluster_.servers[server_index];
  const std::vector<Link> links = BlockLinks({&server.host}, GetServerHosts(), false);
  const std::string address = fmt::format("r{}:1", random_.Draw());
  while (!co_await AnnounceNewAddress(server_index, address)) {
    co_await SkipIfAwaited(server_index);
    co_await WaitForFaultDuration();
  }
  SimulatedServer& replacement = cluster_.AddReplacement(server_index, address);
  // TakeOver copies the image to the disk of `server`, so it must fit that capacity.
  replacement.disk.SetCapacity(capacities_[server_index]);
  co_await administrator_.host.Sleep(2 * scenario_.cluster.timing.lease_duration);
  co_await WaitForFaultDuration();
  UnblockLinks(links);
  co_await WaitForFaultDuration();
  server.TakeOver(replacement);
  // Peers that lose power before they learn of the move wait for the old address.
  while (true) {
    const Result<HealSummary> summary = co_await FetchHealSummary(administrator_.GetSession());
    if (summary && summary->servers[server_index].IsVoting()) co_return;
    co_await WaitForFaultDuration();
  }
}

}  // namespace mendfs
