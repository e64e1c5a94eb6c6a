#include "client/health/cluster_faults.h"

#include "client/health/server_probe.h"

namespace mendfs {
namespace {

void AddSetFaults(ReplicaSet& set, Faults& faults) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Channel& channel = set.GetChannel(index);
    if (channel.GetFailureTime()) {
      faults[FormatServer(set, index)] = DescribeFailure(channel);
    } else if (channel.IsFull()) {
      faults[FormatServer(set, index)] = "refuses new data: its disk or that of a peer is full";
    }
  }
  if (set.HasQuorum()) return;
  const Timing& timing = set.GetTiming();
  faults[fmt::format("set {}", set.GetIndex())] =
      timing.WaitsForOutages()
          ? fmt::format("has no quorum, for which calls wait up to {} s", timing.outage_timeout / 1s)
          : "has no quorum, so calls on it fail";
}

}  // namespace

std::string FormatServer(ReplicaSet& set, size_t replica_index) {
  return fmt::format("server {} at {}", set.MakeIdentity(replica_index).server_index,
                     set.GetChannel(replica_index).GetAddress());
}

std::string DescribeFailure(const Channel& channel) {
  const Error error = GetUnreachableCause(channel);
  // The server has answered with its state, which no errno describes.
  return "is unavailable: " + (error.code == EAGAIN ? error.message : FormatError(error));
}

Task<> LogClusterIncidents(ClusterClient& cluster) {
  IncidentLog log(cluster.timing);
  while (true) {
    co_await cluster.scheduler.Sleep(cluster.timing.GetIncidentSampleInterval());
    Faults faults;
    for (size_t index = 0; index < cluster.GetSetCount(); ++index) {
      if (ReplicaSet* set = cluster.FindSetInUse(index)) AddSetFaults(*set, faults);
    }
    log.Update(faults, cluster.scheduler.GetTime());
  }
}

}  // namespace mendfs
