#include "server/heal/peer_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// In digest intervals, while both replicas vote.
constexpr int kSteadyHelloInterval = 5;

// A server of another set remembers a membership for ever, also one that a restoration has given up.
void MergeRelayedMembership(Identity& identity, const PeerHeader& header) {
  const ReplicaMetadata& metadata = identity.GetMetadata();
  const auto is_known = [&](const Adoption& adoption) { return adoption.IsPartOf(header.membership); };
  if (header.member_index / kReplicaCount == identity.GetSetIndex() &&
      header.membership.epoch >= metadata.min_epoch && std::ranges::all_of(metadata.adoptions, is_known))
    identity.MergeMembership(header.membership);
}

// Two members have accepted the same proposal. Voters would finish it, but a replica that is starting may be
// waiting for the server that it replaces.
void InstallChosenMembership(Identity& identity, const HelloReply& reply) {
  const ReplicaMetadata& metadata = identity.GetMetadata();
  const MembershipVote& vote = metadata.vote;
  // A vote with a higher promise may have been taken over from a peer.
  if (identity.GetState() != ReplicaState::kStarting ||
      !reply.header.membership.HasSameEpoch(metadata.membership) ||
      reply.header.member_id != metadata.membership.members[reply.header.member_index % kReplicaCount].id ||
      !vote.accepted || vote.promise != vote.accepted_number || reply.vote != vote)
    return;
  CountBranch("starting replica installs a chosen membership");
  identity.MergeMembership(reply.vote.accepted.value_or(Membership()));
}

}  // namespace

Task<> PeerMonitor::Run(size_t peer_index) {
  Replica& replica = context_.replica;
  Identity& identity = replica.identity;
  bool has_logged_refusal = false;
  while (true) {
    // Otherwise only digests announce a position, and an idle replica could be rolled back to an earlier boot
    // unnoticed. Both peers check this boot first, because the new position could hide a lost batch from
    // them.
    const bool is_checked = identity.IsVoting() &&
                            std::ranges::all_of(identity.GetPeerIndexes(),
                                                [&](size_t index) { return GetHeader(index).has_value(); });
    const bool announces = is_checked && !std::exchange(has_announced_, true);
    HelloRequest request{announces ? identity.AnnouncePosition() : identity.MakeHeader(),
                         identity.GetMetadata().adoptions};
    if (is_copy_complete_ && request.header.state == ReplicaState::kRebuilding)
      request.header.state = ReplicaState::kStarting;
    co_await replica.WaitUntilDurable();
    const Outcome<HelloReply> reply =
        co_await CallReplica(context_.GetPeers(), peer_index, request,
                             context_.scheduler.GetTime() + replica.timing.round_timeout);
    headers_[peer_index].reset();
    if (reply && reply->header.member_index == identity.GetSetIndex() * kReplicaCount + peer_index) {
      const bool is_diverged = diverged_replicas_.ObserveHeader(reply->header);
      const bool has_older_history = !identity.GetMetadata().FindOutdatedAdoptions(reply->adoptions).empty();
      const bool is_peer_current =
          identity.ObserveHello(reply->header, reply->adoptions) == PeerHistory::kCurrent;
      if (has_older_history && !is_peer_current && !is_diverged) {
        if (!std::exchange(has_logged_refusal, true)) {
          spdlog::error("server {} is refused, because its state is from an outdated backup that was adopted",
                        reply->header.membership.members[peer_index].server_index);
        }
      } else if (reply->is_sender_rolled_back && !is_diverged) {
        CountBranch("rollback detected");
        identity.Stop(
            {ESTALE, fmt::format("server {} has seen a later state of this directory",
                                 identity.GetMetadata().membership.members[peer_index].server_index)});
      }
      if (is_peer_current) InstallChosenMembership(identity, *reply);
      if (is_peer_current) headers_[peer_index] = reply->header;
      has_received_header_ |= is_peer_current;
      if (IsVoting(peer_index)) voting_times_[peer_index] = context_.scheduler.GetTime();
      known_positions_[peer_index] = reply->known_position;
      header_received_.NotifyAll();
    } else if (std::ranges::none_of(headers_, &std::optional<PeerHeader>::has_value)) {
      // Both peers may have been replaced while this server was away.
      context_.GetPeers().GetDiscovery().StartSearch();
      const Membership& found = context_.GetPeers().GetMembership();
      if (found.Supersedes(identity.GetMetadata().membership)) identity.MergeMembership(found);
    }
    const bool is_steady = reply && identity.IsVoterInSameEpoch(reply->header);
    const Duration interval = replica.timing.digest_interval;
    co_await wake_.Wait(context_.scheduler.GetTime() +
                        (is_steady ? kSteadyHelloInterval * interval : interval / 2));
  }
}

Task<Outcome<HelloReply>> PeerMonitor::HandleHello(const HelloRequest& request) {
  Identity& identity = context_.replica.identity;
  if (request.header.state == ReplicaState::kDamaged && request.header.boot_id == 0) {
    // A learner gets the set's adoptions with its first header of a peer, without which it cannot vote.
    if (!identity.GetMetadata().is_learner || has_received_header_)
      MergeRelayedMembership(identity, request.header);
    co_return tl::unexpected(Status::kWrongSet);
  }
  if (!identity.IsFromPeer(request.header)) co_return tl::unexpected(Status::kMalformed);
  diverged_replicas_.ObserveHeader(request.header);
  const Epoch epoch = identity.GetEpoch();
  const bool is_sender_rolled_back =
      identity.ObserveHello(request.header, request.adoptions) == PeerHistory::kRolledBack;
  if (identity.GetEpoch() != epoch) wake_.NotifyAll();
  if (identity.IsStalled()) co_return tl::unexpected(Status::kStalled);
  const size_t peer_index = request.header.member_index % kReplicaCount;
  // The sender has been adopted at another address, which it can propose only once this replica votes.
  const Member& member = identity.GetMetadata().membership.members[peer_index];
  if (!headers_[peer_index] && request.header.membership.epoch == identity.GetEpoch() &&
      request.header.member_id == member.id &&
      request.header.membership.members[peer_index].address.empty() && !member.address.empty() &&
      member.server_index < context_.GetMap().GetServerCount()) {
    context_.GetPeers()
        .GetChannel(peer_index)
        .SetAddress(context_.GetMap().GetServerAddress(member.server_index));
  }
  const HelloReply reply{identity.MakeHeader(), is_sender_rolled_back,
                         identity.GetMetadata().peer_positions[peer_index], identity.GetMetadata().adoptions,
                         identity.GetMetadata().vote};
  const PeerPosition& known = reply.known_position;
  if (const PeerPosition saved = std::exchange(saved_positions_[peer_index], known);
      saved.member_id != known.member_id ||
      (saved.boot_id != known.boot_id && request.header.state == ReplicaState::kStarting))
    identity.Save();
  co_await context_.replica.WaitUntilDurable();
  co_return reply;
}

Task<> PeerMonitor::AnnounceCompleteCopy() {
  is_copy_complete_ = true;
  co_await WaitForPeers(1, [this](const PeerHeader& header) {
    return header.state <= ReplicaState::kVoting &&
           known_positions_[header.member_index % kReplicaCount].member_id ==
               context_.replica.identity.GetMetadata().member_id;
  });
}

Task<> PeerMonitor::WaitForPeers(size_t peer_count, absl::FunctionRef<bool(const PeerHeader&)> is_ready) {
  const auto is_peer_ready = [&](const std::optional<PeerHeader>& header) {
    return header && is_ready(*header);
  };
  wake_.NotifyAll();
  while (std::cmp_less(std::ranges::count_if(headers_, is_peer_ready), peer_count))
    co_await header_received_.Wait();
}

}  // namespace mendfs
