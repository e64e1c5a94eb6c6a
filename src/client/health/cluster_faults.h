// The faults that a client sees on its connections.
#pragma once

#include "cluster/incident_log.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// The subject of a server's incidents.
std::string FormatServer(ReplicaSet& set, size_t replica_index);
// The cause for a server that does not answer, or does not vote.
std::string DescribeFailure(const Channel& channel);

// Logs each server that is unavailable or full, and each set without a quorum, until it is cancelled. It
// sends nothing, so it relies on the probes of ReportReachability.
Task<> LogClusterIncidents(ClusterClient& cluster);

}  // namespace mendfs
