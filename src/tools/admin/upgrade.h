// Finds the programs that a rolling upgrade has not reached, and finalizes it. See docs/upgrades.md.
#pragma once

#include <string>
#include <vector>

#include "tools/admin/server_statuses.h"

namespace mendfs {

struct UpgradeStatus {
  // The highest release and level among the servers and this program.
  ListOlderProgramsRequest target;
  FeatureLevels levels;       // The highest that a server reports.
  bool is_finalized = false;  // Each set has two voting members for which the target level is usable.
  std::vector<ServerReport> older_servers;    // Members and spares.
  std::vector<ServerReport> unknown_servers;  // They, or their lists of clients, are unavailable.
  std::vector<ProgramInfo> older_clients;
  // The sets without two voting members that support the target level.
  std::vector<size_t> unready_set_indexes;
  size_t server_count = 0;
};

Task<UpgradeStatus> FetchUpgradeStatus(Session& session);

// Makes the level of this program usable. Fails without a change if the status names a program that might not
// support it, unless `is_forced`, and in any case if a set is unready. After any failure it can run again.
Task<Result<>> FinalizeUpgrade(Session& session, const UpgradeStatus& status, bool is_forced);

}  // namespace mendfs
