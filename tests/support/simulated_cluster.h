// The production servers and clients on simulated hosts, disks and network.
#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <string>

#include "client/session.h"
#include "server/node/node.h"
#include "support/simulated_disk.h"
#include "support/simulated_network.h"
#include "support/simulation.h"

namespace mendfs {

struct SimulatedClusterOptions {
  size_t set_count = 1;
  size_t spare_count = 0;
  // Their servers follow the spares, and are formatted but not started. See AddSimulatedSet.
  size_t added_set_count = 0;
  Timing timing;
  StoreOptions store = MakeSimulatedStoreOptions();
  SimulatedDiskOptions disk;
  NetworkConditions network;
  FeatureLevel initial_feature_level =
      GetBuildInfo().max_feature_level;                    // With which the cluster is formatted.
  FeatureLevel max_feature_level = initial_feature_level;  // Of each program, until it is changed.
};

enum class CrashType : uint8_t { kProcess, kPowerLoss };

class SimulatedServer {
 public:
  SimulatedServer(Simulation& simulation, NetworkFabric& fabric, NodeOptions options,
                  SimulatedDiskOptions disk_options);

  Task<Result<>> Format(FeatureLevel level = GetBuildInfo().max_feature_level);
  // `mendfs server recover --accept-data-loss`. REQUIRES: the server is stopped.
  Task<Result<>> RecoverSet();
  // Does nothing if the server is running.
  void Start();
  void Crash(CrashType type);
  // As after SIGTERM.
  Task<> ShutDown();
  // Ends this machine, and continues as a restart of `other`, with its disk and address.
  void TakeOver(SimulatedServer& other);

  // Changes apply from the next start.
  NodeOptions& GetOptions() { return options_; }
  const FeatureLevels& GetFeatureLevels() const { return network_.feature_levels.Get(); }
  bool IsRunning() const { return !process_.IsEmpty(); }
  // Set if RunNode ever returned.
  const std::optional<Error>& GetExitError() const { return exit_error_; }

  SimulatedHost& host;
  SimulatedDisk disk;
  FeatureLevel max_feature_level = GetBuildInfo().max_feature_level;  // Applies from the next start.

 private:
  Task<> Run();

  NetworkFabric& fabric_;
  SimulatedNetwork network_;
  NodeOptions options_;
  std::optional<Error> exit_error_;
  ShutdownRequest shutdown_{host};
  TaskScope process_;
};

class SimulatedClient {
 public:
  SimulatedClient(SimulatedHost& host, NetworkFabric& fabric, Role role, ClusterMap cluster_map,
                  Timing timing, FeatureLevel max_feature_level = GetBuildInfo().max_feature_level);

  // Cancels `tasks`, and replaces the session as a restarted process would.
  // `cluster_map` replaces the cluster's own until the next restart.
  void Restart(CrashType type, const ClusterMap* cluster_map = nullptr);
  Session& GetSession() { return *session_; }

  SimulatedHost& host;
  FeatureLevel max_feature_level;  // Applies from the next restart.

 private:
  NetworkFabric& fabric_;
  SimulatedNetwork network_;
  ClusterMap cluster_map_;
  Timing timing_;
  std::optional<Session> session_;

 public:
  TaskScope tasks;  // Last, so that it is destroyed before the session.
};

class SimulatedCluster {
 public:
  // Formats and starts the servers.
  SimulatedCluster(Simulation& simulation, const SimulatedClusterOptions& options);

  // The client lives as long as the cluster.
  SimulatedClient& AddClient(std::string name, Role role = Role::kClient);
  // A further client process on `host`.
  SimulatedClient& AddClient(SimulatedHost& host) {
    return clients_.emplace_back(host, fabric, Role::kClient, cluster_map_, options_.timing,
                                 options_.max_feature_level);
  }
  // Starts a further machine with an empty disk, which is not in `servers`.
  SimulatedServer& AddReplacement(size_t server_index, const std::string& address);

  // That of the original configuration file, without added sets.
  const ClusterMap& GetInitialMap() const { return cluster_map_; }

  NetworkFabric fabric;
  std::deque<SimulatedServer> servers;

 private:
  // Returns the initial map, extended up to the set of the server.
  ClusterMap MakeServerMap(size_t server_index) const;

  Simulation& simulation_;
  ClusterMap cluster_map_;
  SimulatedClusterOptions options_;
  std::deque<SimulatedServer> replacements_;
  std::deque<SimulatedClient> clients_;
};

}  // namespace mendfs
