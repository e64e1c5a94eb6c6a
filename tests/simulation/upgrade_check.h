// Finalizes an upgrade during a run, beside a client of the previous level.
#pragma once

#include <vector>

#include "support/random.h"
#include "support/simulated_cluster.h"

namespace mendfs {

// REQUIRES: the cluster has level 0, and its programs support level 1.
class UpgradeChecker {
 public:
  UpgradeChecker(SimulatedCluster& cluster, Random& random);
  UpgradeChecker(const UpgradeChecker&) = delete;
  UpgradeChecker& operator=(const UpgradeChecker&) = delete;
  ~UpgradeChecker() { administrator_.tasks.CancelAll(); }

  // Returns once a finalization has succeeded, and the older client has tried every set after that.
  Task<> WaitForFinalization();
  // Fails if the older client has had a quorum after any server had the new level as usable.
  const Result<>& GetVerdict() const { return verdict_; }

 private:
  Task<> FinalizeWithCrashes();
  Task<> Finalize(bool loses_servers);
  Task<> CallAsOlderClient(size_t set_index);
  Task<> KeepCallingAsOlderClient(size_t set_index);

  SimulatedCluster& cluster_;
  Random& random_;
  SimulatedClient& administrator_;
  SimulatedClient& older_client_;
  std::vector<const SimulatedHost*> blocked_hosts_;  // For the administrator.
  bool was_level_usable_ = false;
  bool is_finalized_ = false;
  Result<> verdict_;
  TaskScope tasks_;
};

}  // namespace mendfs
