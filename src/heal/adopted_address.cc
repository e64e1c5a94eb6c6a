#include "heal/adopted_address.h"

#include "base/test_hooks.h"
#include "register/membership_proposer.h"

namespace mendfs {

Task<> ProposeAdoptedAddress(HealContext& context, const PeerMonitor& monitor) {
  Identity& identity = context.replica.identity;
  const std::string& address = context.GetMap().GetServerAddress(identity.GetMetadata().server_index);
  while (true) {
    for (const size_t peer_index : identity.GetPeerIndexes()) {
      const std::optional<PeerHeader>& header = monitor.GetHeader(peer_index);
      if (!header || !identity.IsVoterInSameEpoch(*header)) continue;
      const Membership& current = header->membership;
      Member member = current.members[identity.GetReplicaIndex()];
      if (CheckAddress(member, address)) continue;
      CountBranch("adopted member proposes its address");
      member.address = address;
      member.cause = JoinCause::kMove;
      if (const Result<Membership> chosen = co_await ProposeMembership(
              context.GetPeers(), current, current.MakeSuccessor(identity.GetReplicaIndex(), member)))
        identity.MergeMembership(*chosen);
    }
    co_await context.scheduler.Sleep(context.replica.timing.survey_interval);
  }
}

}  // namespace mendfs
