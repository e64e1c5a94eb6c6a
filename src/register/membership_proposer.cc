#include "register/membership_proposer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr int kMaxRoundCount = 6;

// Returns the granted vote with the highest accepted number. Raises `max_round` to the members' promises.
Task<Result<MembershipVote>> CollectVotes(ReplicaSet& set, const ProposeMembershipRequest& request,
                                          uint64_t& max_round) {
  Call call(set, request);
  const auto is_granted = [&](const std::optional<ProposeMembershipReply>& reply) {
    return reply && reply->vote.promise == request.number;
  };
  const size_t quorum_size = IsEnabled(SafetyRule::kMembershipNeedsQuorum) ? kQuorumSize : 1;
  const bool has_quorum = co_await call.Gather({.initial_count = kReplicaCount}, [&] {
    // Every quorum includes a sole survivor.
    return std::cmp_greater_equal(std::ranges::count_if(call.replies, is_granted), quorum_size) ||
           std::ranges::any_of(
               call.replies, [&](const auto& reply) { return is_granted(reply) && reply->is_sole_survivor; });
  });
  MembershipVote highest;
  for (const std::optional<ProposeMembershipReply>& reply : call.replies) {
    if (!reply) continue;
    max_round = std::max(max_round, reply->vote.promise.round);
    if (is_granted(reply) && reply->vote.accepted_number > highest.accepted_number) highest = reply->vote;
  }
  if (has_quorum) co_return highest;
  if (call.CountStatus(Status::kForbidden) > 0)
    co_return MakeError(EACCES, "replacing a server needs the admin key");
  co_return MakeError(EAGAIN);
}

// Members also learn it from each other, so a loss only costs time.
Task<> AnnounceMembership(ReplicaSet& set, const Membership& membership) {
  Call call(set, MergeMembershipRequest{membership});
  co_await call.Gather({.initial_count = kReplicaCount}, [&] {
    return call.CountStatus(Status::kOk) + call.CountStatus(Status::kWrongEpoch) >= kQuorumSize;
  });
  set.MergeMembership(membership);
}

}  // namespace

Task<Result<Membership>> ProposeMembership(ReplicaSet& set, Membership current, Membership successor) {
  MENDFS_CHECK(successor.Supersedes(current));
  Scheduler& scheduler = set.GetCluster().scheduler;
  set.MergeMembership(current);
  uint64_t max_round = 0;
  for (int round_count = 0; round_count < kMaxRoundCount && set.GetEpoch() <= current.epoch; ++round_count) {
    ProposeMembershipRequest request{current.epoch, {++max_round, scheduler.DrawRandom()}};
    Result<MembershipVote> vote = co_await CollectVotes(set, request, max_round);
    if (vote) {
      const bool adopts = vote->accepted && IsEnabled(SafetyRule::kMembershipAdoptsAccepted);
      if (adopts && vote->accepted != successor) CountBranch("another proposer's membership adopted");
      request.successor = adopts ? *vote->accepted : successor;
      vote = co_await CollectVotes(set, request, max_round);
    }
    if (HasErrorCode(vote, EACCES)) co_return tl::unexpected(vote.error());
    if (vote && request.successor) {
      co_await AnnounceMembership(set, *request.successor);
      co_return *request.successor;
    }
    co_await scheduler.Sleep(scheduler.DrawDuration(set.GetHedgeDelay() * (1 << round_count)));
  }
  co_return MakeError(EAGAIN, "the members of epoch {} have not confirmed the change", current.epoch);
}

}  // namespace mendfs
