#include "server/node/server_faults.h"

#include "client/health/cluster_faults.h"
#include "protocol/unverified_gates.h"

namespace mendfs {
namespace {

// MonitorDisk logs a stalled write, at the moment at which it withdraws the vote.
void AddDiskFaults(const Replica& replica, Faults& faults) {
  if (replica.store.GetReadStall() >= replica.timing.disk_stall_timeout)
    faults["reading from the disk"] = "hangs: no read completes";
  if (replica.store.GetSpaceLevel() != SpaceLevel::kAvailable)
    faults["the disk"] = "is full, so this server refuses new data";
}

void AddPeerFaults(HealContext& context, const PeerMonitor& peers, Faults& faults) {
  const Identity& identity = context.replica.identity;
  ReplicaSet& set = context.GetPeers();
  size_t voter_count = identity.IsVoting() ? 1 : 0;
  for (const size_t index : identity.GetPeerIndexes()) {
    const std::optional<PeerHeader>& header = peers.GetHeader(index);
    const Channel& channel = set.GetChannel(index);
    // Without a header or a failure, the peer's hello waits for a disk or for a congested link.
    if (header ? peers.IsVoting(index) : !channel.GetFailureTime()) {
      ++voter_count;
    } else if (header) {
      faults[FormatServer(set, index)] =
          header->state == ReplicaState::kRebuilding ? "is rebuilding" : "is starting";
    } else {
      faults[FormatServer(set, index)] = DescribeFailure(channel);
    }
  }
  if (const std::optional<uint32_t>& server_index = identity.GetMetadata().late_rollback_server_index) {
    faults[fmt::format("the disk of server {}", *server_index)] =
        "was rolled back and voted before that was detected, so reads may have missed its later writes, and "
        "changes of the same files may have replaced them; check those files, and run `mendfs repair`";
  }
  if (voter_count < kQuorumSize)
    faults[fmt::format("set {}", set.GetIndex())] = "has no quorum that this server can reach";
}

}  // namespace

Task<> LogServerIncidents(HealContext& context, const PeerMonitor& peers, IncidentLog& log,
                          HealthSampler& sampler) {
  // The servers of a set that starts together all wait for a lease.
  co_await context.scheduler.Sleep(context.replica.timing.lease_duration);
  while (true) {
    const TimePoint due_time =
        context.scheduler.GetTime() + context.replica.timing.GetIncidentSampleInterval();
    co_await context.scheduler.SleepUntil(due_time);
    sampler.TakeSample(due_time);
    Faults faults;
    AddDiskFaults(context.replica, faults);
    AddPeerFaults(context, peers, faults);
    if (context.replica.gates.AreUnverified()) {
      faults[std::string(kUnverifiedGatesSubject)] =
          "is unconfirmed, so this server serves nothing; its log has the cause";
    }
    peers.GetDivergedReplicas().AddFaults(faults);
    log.Update(faults, context.scheduler.GetTime());
  }
}

}  // namespace mendfs
