// Asks every server for its status.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/session.h"
#include "cluster/layout.h"

namespace mendfs {

struct ServerReport {
  std::string address;
  Result<ServerStatus> status;  // The error says why the server is unreachable.
  size_t server_index = 0;
  SetState set_state = SetState::kActive;  // For a member. Those of a removed set are not asked.
};

struct ClusterReports {
  std::vector<ServerReport> members;  // By member index.
  std::vector<ServerReport> spares;   // The other servers of the configuration, also replaced ones.
};

using ServerAddresses = std::map<size_t, std::string>;  // By server index.

// Takes about a second at most, or a few if the memberships have changed.
// `addresses` overrides the configuration for the servers outside the sets.
Task<ClusterReports> GetClusterReports(Session& session, ServerAddresses addresses = {});
// Only the members.
Task<std::vector<ServerReport>> GetServerStatuses(Session& session);

}  // namespace mendfs
