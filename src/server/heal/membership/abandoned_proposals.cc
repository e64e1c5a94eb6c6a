#include "server/heal/membership/abandoned_proposals.h"

#include "base/test_hooks.h"
#include "register/membership_proposer.h"

namespace mendfs {

Task<> FinishAbandonedProposals(HealContext& context) {
  Identity& identity = context.replica.identity;
  const ReplicaMetadata& metadata = identity.GetMetadata();
  while (true) {
    const MembershipVote earlier_vote = metadata.vote;
    co_await context.scheduler.Sleep(context.replica.timing.server_settle_delay);
    if (!earlier_vote.accepted || earlier_vote.accepted != metadata.vote.accepted ||
        !context.GetPeers().HasQuorum())
      continue;
    CountBranch("abandoned membership proposal");
    const Membership current = metadata.membership;
    if (const Result<Membership> chosen =
            co_await ProposeMembership(context.GetPeers(), current, current.MakeSuccessor()))
      identity.MergeMembership(*chosen);
  }
}

}  // namespace mendfs
