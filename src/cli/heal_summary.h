// What each server lacks, derived from its own status and those of its peers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "admin/server_statuses.h"
#include "cli/admin_client.h"

namespace mendfs {

struct ServerBacklog : ServerReport {
  uint64_t record_count = 0;  // Records that a peer holds and this server is not known to hold.
  uint64_t file_count = 0;    // Files whose blobs this server has yet to copy or delete.
  uint64_t bytes = 0;         // An upper bound of the file bytes that this server lacks.

  bool IsVoting() const { return status && status->state == ReplicaState::kVoting; }
  std::string_view GetStateName() const;
};

struct HealSummary {
  TimePoint time;
  std::vector<ServerBacklog> servers;
  size_t voting_count = 0;
  uint64_t pending_count = 0;  // Records and files, over all servers.
  uint64_t pending_bytes = 0;
  uint64_t single_copy_bytes = 0;  // An upper bound of the file bytes with one reachable copy.

  bool IsHealthy() const { return voting_count == servers.size(); }
  // Names the first server that does not vote and the cause. Empty if all vote.
  std::string DescribeFirstProblem() const;
};

// Fails if no server accepts the key, which waiting does not fix.
Task<Result<HealSummary>> FetchHealSummary(AdminClient& client);

}  // namespace mendfs
