// The faults of FaultInjector that follow a step of a slot's move.
#include "simulation/fault_injector.h"

namespace mendfs {

size_t FaultInjector::DrawServerIndex() {
  while (true) {
    const size_t server_index = random_.DrawBelow(cluster_.servers.size());
    if (moves_ == nullptr || moves_->IsServerInUse(server_index)) return server_index;
  }
}

Task<bool> FaultInjector::InjectFaultAtMoveStep(const std::vector<uint32_t>& weights) {
  static constexpr std::array kMoveFaults = std::to_array<FaultType>({
      {"freeze a client across moves", &FaultInjector::FreezeClientAcrossMoves, true},
      {"hide a server from the clients", &FaultInjector::HideServerFromClients, true},
      {"hide a server from the clients", &FaultInjector::HideServerFromClients, true},
      {"hide a server from the servers", &FaultInjector::HideServerFromServers, true},
      {"restart at once", &FaultInjector::RestartServer, true},
      {"freeze until a step", &FaultInjector::FreezeServerUntilMoveStep, true},
      {"freeze", &FaultInjector::FreezeServer, true},
      {"crash", &FaultInjector::CrashServer, true},
      {"wipe", &FaultInjector::WipeDisk, true, DiskDamage::kEndsWithRebuild},
      {"replace a machine", &FaultInjector::ReplaceMachine, true, DiskDamage::kEndsWithRebuild},
  });
  if (!co_await moves_->WaitForStep(random_.DrawElement(kMoveSteps),
                                    scenario_.cluster.timing.operation_timeout))
    co_return false;
  if (random_.DrawChance(0.5))
    co_await administrator_.host.Sleep(random_.DrawDuration(10us, 2 * scenario_.cluster.disk.max_latency));
  for (auto count = random_.DrawOneOf<size_t>({1, 1, 2}); count > 0; --count) {
    const FaultType& type = random_.DrawChance(0.5) ? random_.DrawElement(kMoveFaults)
                                                    : GetFaultTypes()[random_.DrawWeightedIndex(weights)];
    const size_t server_index = moves_->DrawInvolvedServerIndex();
    if (moves_->IsServerInUse(server_index)) active_faults_.Spawn(InjectFault(type, server_index));
  }
  co_return true;
}

Task<> FaultInjector::FreezeClientAcrossMoves(size_t /*server_index*/) {
  auto& clients = workload_.GetClients();
  Workload::Client& client = clients[random_.DrawBelow(clients.size())];
  simulation_.Trace("freeze {}", client.process.host.GetName());
  client.was_frozen = true;
  client.process.host.SetFrozen(true);
  co_await moves_->WaitForSecondMove();
  client.process.host.SetFrozen(false);
}

// The server then lacks the latest changes while it can be a witness.
Task<> FaultInjector::HideServerFromClients(size_t server_index) {
  const std::vector<Link> links = BlockLinks(GetClientHosts(), {&cluster_.servers[server_index].host}, true);
  co_await moves_->WaitForStep(kOpenedStep, 2 * scenario_.cluster.timing.round_timeout);
  UnblockLinks(links);
}

// The server then misses the change of its gate, and keeps serving clients.
Task<> FaultInjector::HideServerFromServers(size_t server_index) {
  const std::vector<Link> links = BlockLinks(GetServerHosts(), {&cluster_.servers[server_index].host}, true);
  co_await moves_->WaitForStep(kOpenedStep, 2 * scenario_.cluster.timing.round_timeout);
  co_await WaitForFaultDuration();
  UnblockLinks(links);
}

// The server loses its trackers, and votes again within the move.
Task<> FaultInjector::RestartServer(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  if (!server.IsRunning()) co_return;
  server.Crash(CrashType::kProcess);
  server.Start();
}

// A frozen mover resumes within the work of a resolver or of its successor.
Task<> FaultInjector::FreezeServerUntilMoveStep(size_t server_index) {
  SimulatedHost& host = cluster_.servers[server_index].host;
  host.SetFrozen(true);
  co_await moves_->WaitForStep(random_.DrawElement(kMoveSteps), 3 * scenario_.cluster.timing.round_timeout);
  host.SetFrozen(false);
}

}  // namespace mendfs
