// One server process: it opens the store, serves a replica from it, and replaces a store that is unusable.
#pragma once

#include <cstddef>
#include <string>

#include "base/network.h"
#include "base/result.h"
#include "base/scheduler.h"
#include "base/task.h"
#include "cluster/cluster_map.h"
#include "cluster/timing.h"
#include "server/storage/store.h"

namespace mendfs {

struct NodeOptions {
  ClusterMap cluster_map;
  size_t server_index = 0;
  // Empty means the server's address in `cluster_map`.
  std::string listen_address;
  Timing timing;
  StoreOptions store;
  std::string failure_domain;  // Optional.
  // Optional, and must outlive the node. Connects with the client key, which a spare verifies through it.
  Network* client_network = nullptr;

  const std::string& GetAdvertisedAddress() const { return cluster_map.GetServerAddress(server_index); }
  const std::string& GetListenAddress() const {
    return listen_address.empty() ? GetAdvertisedAddress() : listen_address;
  }
  ServerIdentity MakeIdentity(std::optional<size_t> member_index = std::nullopt) const {
    return cluster_map.MakeServerIdentity(server_index, timing.lease_duration, member_index);
  }
};

// Makes `disk` a voting member of a new set, or a spare. Fails with EEXIST if it already holds a replica.
// REQUIRES: the cluster was created with `level`. A higher one would spread, and finalize an upgrade.
Task<Result<>> FormatNode(Scheduler& scheduler, Disk& disk, NodeOptions options,
                          FeatureLevel level = GetBuildInfo().max_feature_level);

// Lasts, so that it also reaches a node that is still opening its store.
class ShutdownRequest {
 public:
  explicit ShutdownRequest(Scheduler& scheduler) : requested_(scheduler) {}

  void SetRequested(bool is_requested) {
    is_requested_ = is_requested;
    requested_.NotifyAll();
  }
  bool IsRequested() const { return is_requested_; }
  Task<> WaitUntilRequested() {
    while (!is_requested_) co_await requested_.Wait();
  }

 private:
  bool is_requested_ = false;
  Signal requested_;
};

// Serves until cancelled, which is equivalent to a crash. An empty, corrupt or restored disk is rebuilt from
// the peers, or waits as a spare if no set names the server. Returns only on an error that needs an operator.
// `network` must hold the admin key. After `shutdown` it stops serving, seals the log of a usable store, and
// returns ECANCELED. Any other code means that the log is not sealed.
Task<Error> RunNode(Scheduler& scheduler, Network& network, Disk& disk, NodeOptions options,
                    ShutdownRequest* shutdown = nullptr);

}  // namespace mendfs
