// The faults of FaultInjector in which bytes arrive changed, or at the wrong server.
#include <algorithm>

#include "simulation/fault_injector.h"

namespace mendfs {

// A faulty network interface, or a switch that several servers share.
Task<> FaultInjector::FlipBits(size_t server_index) {
  const bool affects_all = scenario_.fault_level == FaultLevel::kUnrestricted && random_.DrawChance(0.7);
  const std::vector hosts =
      affects_all ? GetServerHosts() : std::vector{&cluster_.servers[server_index].host};
  const CorruptionRates rates{random_.DrawOneOf({0.0, 0.02, 0.2}), random_.DrawOneOf({0.3, 0.9})};
  for (const SimulatedHost* host : hosts) cluster_.fabric.SetCorruptionRates(*host, rates);
  co_await administrator_.host.Sleep(scenario_.max_fault_interval);
  co_await WaitForFaultDuration();
  for (const SimulatedHost* host : hosts) cluster_.fabric.SetCorruptionRates(*host, {});
}

// A mistake in DNS, which most often names a neighbour of the server.
Task<> FaultInjector::RedirectAddress(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  SimulatedServer& target = random_.DrawChance(0.8)
                                ? GetSetMember(server_index, random_.DrawBetween(1, 2))
                                : cluster_.servers[random_.DrawBelow(cluster_.servers.size())];
  const std::string address = server.GetOptions().GetAdvertisedAddress();
  cluster_.fabric.RedirectAddress(address, target.GetOptions().GetAdvertisedAddress());
  cluster_.fabric.ResetConnections(server.host);
  co_await WaitForFaultDuration();
  cluster_.fabric.RedirectAddress(address, address);
  cluster_.fabric.ResetConnections(server.host);
}

// A client runs with a set added, removed or moved, or with an address swapped or duplicated.
Task<> FaultInjector::MisconfigureClient(size_t server_index) {
  auto& clients = workload_.GetClients();
  Workload::Client& client = clients[random_.DrawBelow(clients.size())];
  ClusterMap map = cluster_.GetInitialMap();
  auto& sets = map.set_addresses;
  auto& addresses = sets[server_index / kReplicaCount % sets.size()];
  std::string& address = addresses[server_index % kReplicaCount];
  std::string& next_address = addresses[(server_index + 1) % kReplicaCount];
  const uint64_t mistake = random_.DrawBelow(sets.size() > 1 ? 5 : 3);
  if (mistake == 0) next_address = address;
  if (mistake == 1) std::swap(address, next_address);
  if (mistake == 2) sets.push_back(sets.front());
  if (mistake == 3) sets.pop_back();
  if (mistake == 4) std::swap(sets.front(), sets.back());
  simulation_.Trace("misconfigure {} with mistake {}", client.process.host.GetName(), mistake);
  client.process.Restart(CrashType::kProcess, &map);
  workload_.StartClient(client);
  co_await WaitForFaultDuration();
  if (client.process.tasks.IsEmpty()) co_return;
  client.process.Restart(CrashType::kProcess);
  workload_.StartClient(client);
}

}  // namespace mendfs
