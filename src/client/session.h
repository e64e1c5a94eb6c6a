// The state that the operations of one client share. Single-threaded.
#pragma once

#include <memory>

#include "base/network.h"
#include "base/scheduler.h"
#include "cluster/cluster_map.h"
#include "cluster/timing.h"
#include "mendfs/types.h"

namespace mendfs {

extern const FileId kRootId;

class Session {
 public:
  Session(Scheduler& scheduler, Network& network, ClusterMap cluster_map, Timing timing = {});
  // REQUIRES: the tasks that run operations on this session are cancelled or finished.
  ~Session();

  // While the handle exists, the file stays readable and writable even if its last link is removed.
  [[nodiscard]] std::shared_ptr<void> KeepOpen(FileId file_id);

  // Finishes background work and returns leases, so that other clients need not wait for timeouts.
  Task<> Drain();
};

}  // namespace mendfs
