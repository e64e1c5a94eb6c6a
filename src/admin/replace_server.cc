#include "admin/replace_server.h"

#include "rpc/call.h"

namespace mendfs {

Result<> CheckPeersVote(const HealSummary& summary, size_t server_index) {
  for (const size_t index : GetPeerServerIndexes(server_index)) {
    if (summary.servers[index].IsVoting()) continue;
    return MakeError(EBUSY, "set {} needs server {}, because {}", server_index / kReplicaCount, server_index,
                     summary.servers[index].DescribeState(index));
  }
  return {};
}

Result<Membership> PlanReplacement(const HealSummary& summary, size_t server_index,
                                   const std::string& address) {
  RETURN_IF_ERROR(CheckPeersVote(summary, server_index));
  Membership membership;
  for (const size_t index : GetPeerServerIndexes(server_index))
    membership.Merge(summary.servers[index].status->membership);
  Member& member = membership.members[server_index % kReplicaCount];
  if (member.address == address) return membership;
  if (const ServerBacklog& server = summary.servers[server_index]; server.IsVoting()) {
    return MakeError(EBUSY, "server {} still votes at {}; stop it first", server_index, server.address);
  }
  // The old machine may be starting a rebuild, which takes the next generation.
  member = {member.generation + 2, address};
  return membership;
}

Task<Result<>> AnnounceReplacement(Session& session, size_t server_index, Membership membership) {
  ReplicaSet& set = session.cluster.GetSet(server_index / kReplicaCount);
  for (const size_t index : GetPeerServerIndexes(server_index)) {
    const TimePoint deadline = session.scheduler.GetTime() + session.cluster.timing.quorum_timeout;
    const Outcome<EmptyReply> outcome =
        co_await CallReplica(set, index % kReplicaCount, MergeMembershipRequest{membership}, deadline);
    if (outcome) continue;
    if (outcome.error() == Status::kForbidden)
      co_return MakeError(EACCES, "replacing a server needs the admin key");
    co_return MakeError(EAGAIN, "server {} did not confirm the replacement; run the command again", index);
  }
  co_return {};
}

}  // namespace mendfs
