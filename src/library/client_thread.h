// The event-loop thread and the network that one or more public clients share.
#pragma once

#include <thread>

#include "cluster/cluster_map.h"
#include "runtime/event_loop.h"
#include "runtime/tcp_network.h"

namespace mendfs {

class ClientThread {
 public:
  ClientThread(ClusterMap cluster_map, NetworkOptions options);
  // Runs the functions that were posted before, then joins the thread.
  ~ClientThread();

  EventLoop& GetLoop() { return loop_; }
  Network& GetNetwork() { return network_; }
  const ClusterMap& GetClusterMap() const { return cluster_map_; }
  std::thread::id GetId() const { return thread_.get_id(); }

 private:
  const ClusterMap cluster_map_;
  EventLoop loop_;
  TcpNetwork network_;
  std::thread thread_;
};

// Fails if the process is at its limit of descriptors or threads.
Result<std::shared_ptr<ClientThread>> StartClientThread(ClusterMap cluster_map, NetworkOptions options);

}  // namespace mendfs
