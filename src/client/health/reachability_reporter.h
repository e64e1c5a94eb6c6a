// Tells the servers of each set which of them this client cannot reach, also while the client is idle. Their
// peers and the administrator use other network paths and another key, so only clients can know that.
#pragma once

#include <string>

#include "rpc/cluster_client.h"

namespace mendfs {

// Runs until cancelled. `client_name` identifies this client in `mendfs status`.
// REQUIRES: at most one runs for `cluster`.
Task<> ReportReachability(ClusterClient& cluster, std::string client_name);

}  // namespace mendfs
