#include "support/simulated_cluster.h"

#include <utility>

#include "server/node/offline_changes.h"

namespace mendfs {
namespace {

Task<> FormatServer(SimulatedServer& server, FeatureLevel level) {
  MENDFS_CHECK(co_await server.Format(level));
}

}  // namespace

SimulatedServer::SimulatedServer(Simulation& simulation, NetworkFabric& fabric, NodeOptions options,
                                 SimulatedDiskOptions disk_options)
    : host(simulation.AddHost(fmt::format("s{}", options.server_index))),
      disk(simulation.GetRandom().Draw(), disk_options),
      fabric_(fabric),
      network_(fabric, host, Role::kAdmin),
      options_(std::move(options)) {
  options_.timing.outage_timeout = {};
  disk.Attach(host);
}

Task<Result<>> SimulatedServer::Format(FeatureLevel level) { return FormatNode(host, disk, options_, level); }

Task<Result<>> SimulatedServer::RecoverSet() {
  StoreOptions options = options_.store;
  options.discards_corrupt_tail = true;
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Store> store, co_await OpenStore(host, disk, options, {}));
  CO_RETURN_IF_ERROR(DeclareSoleSurvivor(host, *store, options_));
  co_await store->WaitUntilDurable(store->GetPosition());
  co_return {};
}

Task<> SimulatedServer::Run() {
  // A service manager restarts a server that met an I/O error while it opened its store.
  do {
    co_await host.Yield();
    network_.StartProcess(max_feature_level);
    exit_error_ = co_await RunNode(host, network_, disk, options_, &shutdown_);
  } while (exit_error_->code == EIO);
}

void SimulatedServer::Start() {
  if (IsRunning()) return;
  shutdown_.SetRequested(false);
  fabric_.SetPowered(host, true);
  process_.Spawn(Run());
}

void SimulatedServer::Crash(CrashType type) {
  if (type == CrashType::kPowerLoss) fabric_.SetPowered(host, false);
  process_.CancelAll();
  if (type == CrashType::kPowerLoss) {
    disk.CutPower();
    host.ResetMonotonicClock();
  } else {
    disk.CrashProcess();
  }
}

Task<> SimulatedServer::ShutDown() {
  shutdown_.SetRequested(true);
  while (IsRunning()) co_await host.Sleep(1ms);
}

void SimulatedServer::TakeOver(SimulatedServer& other) {
  Crash(CrashType::kProcess);
  other.Crash(CrashType::kPowerLoss);
  disk.Wipe();
  disk.RestoreSnapshot(other.disk.TakeSnapshot(), SimulatedDisk::RestoreMode::kBlockLevel);
  options_ = other.options_;
  Start();
}

SimulatedClient::SimulatedClient(SimulatedHost& host, NetworkFabric& fabric, Role role,
                                 ClusterMap cluster_map, Timing timing, FeatureLevel max_feature_level)
    : host(host),
      max_feature_level(max_feature_level),
      fabric_(fabric),
      network_(fabric, host, role),
      cluster_map_(std::move(cluster_map)),
      timing_(timing),
      session_(std::in_place, host, network_, cluster_map_, timing_) {
  network_.StartProcess(max_feature_level);
}

void SimulatedClient::Restart(CrashType type, const ClusterMap* cluster_map) {
  fabric_.SetPowered(host, type != CrashType::kPowerLoss);
  tasks.CancelAll();
  const bool uses_leases = session_->reader.UsesLeases();
  session_.reset();
  fabric_.SetPowered(host, true);
  network_.StartProcess(max_feature_level);
  session_.emplace(host, network_, cluster_map != nullptr ? *cluster_map : cluster_map_, timing_);
  if (!uses_leases) session_->reader.DisableLeases();
}

SimulatedCluster::SimulatedCluster(Simulation& simulation, const SimulatedClusterOptions& options)
    : fabric(simulation), simulation_(simulation), cluster_map_{"simulated"}, options_(options) {
  fabric.conditions = options.network;
  cluster_map_.set_addresses.resize(options.set_count);
  cluster_map_.spare_addresses.resize(options.spare_count);
  const size_t server_count = cluster_map_.GetServerCount();
  for (size_t index = 0; index < server_count; ++index)
    cluster_map_.SetServerAddress(index, fmt::format("s{}:1", index));
  for (size_t index = 0; index < server_count + options.added_set_count * kReplicaCount; ++index) {
    const NodeOptions node_options{.cluster_map = MakeServerMap(index),
                                   .server_index = index,
                                   .timing = options.timing,
                                   .store = options.store};
    SimulatedServer& server = servers.emplace_back(simulation, fabric, node_options, options.disk);
    server.max_feature_level = options.max_feature_level;
    MENDFS_CHECK(simulation.Run(FormatServer(server, options.initial_feature_level), 1min));
  }
  for (size_t index = 0; index < server_count; ++index) servers[index].Start();
}

ClusterMap SimulatedCluster::MakeServerMap(size_t server_index) const {
  ClusterMap map = cluster_map_;
  while (map.GetServerCount() <= server_index) {
    map.added_set_servers.push_back(map.GetServerCount());
    for (size_t count = 0; count < kReplicaCount; ++count)
      map.added_addresses.push_back(fmt::format("s{}:1", map.GetServerCount()));
  }
  return map;
}

SimulatedClient& SimulatedCluster::AddClient(std::string name, Role role) {
  return clients_.emplace_back(simulation_.AddHost(std::move(name)), fabric, role, cluster_map_,
                               options_.timing, options_.max_feature_level);
}

SimulatedServer& SimulatedCluster::AddReplacement(size_t server_index, const std::string& address) {
  NodeOptions options{.cluster_map = MakeServerMap(server_index),
                      .server_index = server_index,
                      .timing = options_.timing,
                      .store = options_.store};
  options.cluster_map.SetServerAddress(server_index, address);
  SimulatedServer& server =
      replacements_.emplace_back(simulation_, fabric, std::move(options), options_.disk);
  server.max_feature_level = options_.max_feature_level;
  server.Start();
  return server;
}

}  // namespace mendfs
