#include "tools/admin/replace_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/task_group.h"
#include "register/membership_proposer.h"
#include "rpc/call.h"
#include "rpc/server_connection.h"
#include "tools/admin/check_stop.h"

namespace mendfs {
namespace {

Result<> CheckPeersVote(const HealSummary& summary, size_t member_index) {
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    if (summary.servers[index].IsVoting()) continue;
    return MakeError(EBUSY, "set {} needs server {}, because {}", member_index / kReplicaCount,
                     summary.servers[member_index].server_index, summary.servers[index].DescribeState());
  }
  return {};
}

// After `server recover`, the survivor alone is the source of the next member index. See
// ClusterSurvey::HasSources.
Result<> CheckSourcesVote(const HealSummary& summary, size_t member_index) {
  const ServerBacklog& previous = summary.servers[GetPeerServerIndexes(member_index).back()];
  if (previous.IsVoting() && previous.status->is_sole_survivor) return {};
  return CheckPeersVote(summary, member_index);
}

// Returns the spare that has stored the claim.
Task<Result<size_t>> RequestClaim(Session& session, const HealSummary& summary, ClaimMemberRequest request,
                                  std::optional<size_t> spare_index) {
  std::string refusals;
  for (const ServerBacklog& spare : summary.spares) {
    if (spare_index.value_or(spare.server_index) != spare.server_index) continue;
    if (!spare.status || spare.status->state == ReplicaState::kStalled ||
        spare.status->state == ReplicaState::kDamaged) {
      refusals += "; " + spare.DescribeState();
      continue;
    }
    const auto is_too_small = [&](size_t index) {
      const ServerBacklog& peer = summary.servers[index];
      return peer.IsVoting() && IsSpareTooSmall(spare.status->capacity_bytes,
                                                spare.status->space.usable_bytes, peer.status->space);
    };
    if (!spare_index && std::ranges::any_of(GetPeerServerIndexes(request.member_index), is_too_small)) {
      refusals += fmt::format(
          "; the data of set {1} needs a larger disk than that of server {0}, and only --spare {0} accepts a "
          "tight fit",
          spare.server_index, request.member_index / kReplicaCount);
      continue;
    }
    ServerConnection connection(session.cluster, spare.server_index, spare.address);
    // After an error the spare may have the claim, so no other one is asked.
    CO_ASSIGN_OR_RETURN(const std::string refusal,
                        co_await connection.Call(request, session.cluster.timing.quorum_timeout));
    if (refusal.empty()) co_return spare.server_index;
    refusals += fmt::format("; server {} refuses, because {}", spare.server_index, refusal);
  }
  if (spare_index && refusals.empty()) co_return MakeError(EINVAL, "server {} is not a spare", *spare_index);
  co_return MakeError(EBUSY, "no spare can replace the server{}",
                      refusals.empty() ? ", because the configuration has none left" : refusals);
}

// Gives the member of `moved` at `replica_index`, whose id no store has, its earlier `member_id`. Each peer
// first gets the other's records, so no quorum needs a vote that an outdated copy of the store lacks.
Task<bool> RestoreMemberId(ReplicaSet& set, const Membership& moved, uint8_t replica_index,
                           MemberId member_id) {
  Scheduler& scheduler = set.GetCluster().scheduler;
  const TimePoint deadline = scheduler.GetTime() + set.GetTiming().operation_timeout;
  const HealBarrierRequest barrier{HealStage::kRecords, replica_index};
  for (const size_t peer_index : GetPeerServerIndexes(replica_index)) {
    // In the earlier epoch, a peer could still form a quorum with the old machine after its barrier.
    while (!co_await CallReplica(set, peer_index, MergeMembershipRequest{moved}, deadline) ||
           !co_await CallReplica(set, peer_index, barrier, deadline)) {
      if (scheduler.GetTime() >= deadline) co_return false;
      co_await scheduler.Sleep(set.GetTiming().digest_interval);
    }
  }
  Membership restored = moved.MakeSuccessor();
  restored.members[replica_index].id = member_id;
  co_return co_await ProposeMembership(set, moved, restored) == restored;
}

}  // namespace

Task<Result<bool>> EndWaitForServer(Session& session, const HealSummary& summary, size_t member_index) {
  if (summary.ListWaitingPeers(member_index).empty()) co_return false;
  const size_t set_index = member_index / kReplicaCount;
  const std::array<size_t, 2> peer_indexes = GetPeerServerIndexes(member_index);
  for (const size_t index : peer_indexes) {
    // A learner waits only after its copy.
    const ServerBacklog& peer = summary.servers[index];
    if (peer.HasUsableStore() || (peer.status && peer.status->awaited_peers[member_index % kReplicaCount]))
      continue;
    co_return MakeError(EBUSY, "set {} needs server {}, because {}", set_index,
                        summary.servers[member_index].server_index, summary.servers[index].DescribeState());
  }
  ReplicaSet& set = session.cluster.GetSet(set_index);
  const Member member = set.GetMembership().members[member_index % kReplicaCount];
  const TimePoint deadline = session.scheduler.GetTime() + set.GetTiming().operation_timeout;
  // A peer that restarts forgets the request.
  while (session.scheduler.GetTime() < deadline) {
    size_t voting_count = 0;
    for (const size_t index : peer_indexes) {
      const size_t replica_index = index % kReplicaCount;
      std::ignore =
          co_await CallReplica(set, replica_index, SkipPeerRequest{member.server_index, member.id}, deadline);
      voting_count += co_await CallReplica(set, replica_index, PingRequest{}, deadline) ? 1 : 0;
    }
    if (voting_count == peer_indexes.size()) co_return true;
    co_await session.scheduler.Sleep(set.GetTiming().digest_interval / 2);
  }
  co_return MakeError(EAGAIN, "the other servers of set {} do not both vote yet; run the command again",
                      set_index);
}

Result<> CheckMove(const HealSummary& summary, size_t member_index, const std::string& address,
                   const std::string& failure_domain) {
  RETURN_IF_ERROR(CheckPeersVote(summary, member_index));
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    const ServerBacklog& peer = summary.servers[index];
    if (failure_domain.empty() || peer.status->failure_domain != failure_domain) continue;
    return MakeError(EINVAL, "server {} of set {} is in the same failure_domain {:?}", peer.server_index,
                     member_index / kReplicaCount, failure_domain);
  }
  const ServerBacklog& server = summary.servers[member_index];
  if (!server.IsVoting() ||
      server.status->membership.members[member_index % kReplicaCount].address == address)
    return {};
  return MakeError(EBUSY, "server {} still votes at {}; stop it first", server.server_index, server.address);
}

Task<Result<>> RecordMove(Session& session, size_t server_index, std::string old_address,
                          std::string address) {
  RecordMoveRequest request;
  request.moves.push_back({session.cluster.clock.Tick(), static_cast<uint32_t>(server_index),
                           std::move(old_address), std::move(address)});
  bool is_recorded = false;
  const auto record_in_set = [&](ReplicaSet& set) -> Task<> {
    Call call(set, request);
    co_await call.Gather({.initial_count = kReplicaCount},
                         [&] { return call.CountStatus(Status::kOk) == kReplicaCount; });
    is_recorded |= call.CountStatus(Status::kOk) >= kQuorumSize;
  };
  TaskGroup calls(session.scheduler);
  for (const size_t index : session.cluster.map.ListRemainingSetIndexes())
    calls.Spawn(record_in_set(session.cluster.GetSet(index)));
  co_await calls.WaitForAll();
  if (is_recorded) co_return {};
  co_return MakeError(
      EAGAIN, "no set has confirmed that the old machine of server {} must not join; run the command again",
      server_index);
}

Task<Result<>> MoveMember(Session& session, size_t member_index, std::string address) {
  ReplicaSet& set = session.cluster.GetSet(member_index / kReplicaCount);
  const Membership current = set.GetMembership();
  const size_t replica_index = member_index % kReplicaCount;
  if (current.members[replica_index].address == address) co_return {};
  // The id stays, so the member's disk may follow it. After an earlier move, an outdated copy may have it
  // too, so it is withdrawn until RestoreMemberId. The mark of a pending repair may have replaced the cause
  // of such a move.
  Member member = current.members[replica_index];
  const JoinCause cause = std::exchange(member.cause, JoinCause::kMove);
  if (cause == JoinCause::kMove || cause == JoinCause::kRecovery) member.id = DrawMemberId(session.scheduler);
  member.address = address;
  const Result<Membership> chosen =
      co_await ProposeMembership(set, current, current.MakeSuccessor(replica_index, member));
  if (chosen && chosen->members[replica_index].address == address) {
    const MemberId member_id = current.members[replica_index].id;
    if (member.id != member_id && chosen->members[replica_index].id == member.id &&
        !co_await RestoreMemberId(set, *chosen, replica_index, member_id)) {
      spdlog::warn("set {} did not confirm that server {} may keep its disk, so the server will be rebuilt",
                   member_index / kReplicaCount, member.server_index);
    }
    co_return {};
  }
  if (HasErrorCode(chosen, EACCES)) co_return tl::unexpected(chosen.error());
  co_return MakeError(EAGAIN, "set {} did not confirm the replacement; run the command again",
                      member_index / kReplicaCount);
}

Task<Result<size_t>> ReplaceBySpare(Session& session, size_t server_index,
                                    std::optional<size_t> spare_index) {
  CO_ASSIGN_OR_RETURN(const HealSummary summary, co_await FetchHealSummary(session));
  const std::optional<size_t> member_index = summary.FindMemberIndex(server_index);
  if (!member_index) co_return MakeError(EINVAL, "server {} is no member of a set", server_index);
  CO_RETURN_IF_ERROR(CheckSourcesVote(summary, *member_index));
  const size_t set_index = *member_index / kReplicaCount;
  ReplicaSet& set = session.cluster.GetSet(set_index);
  const Membership& membership = set.GetMembership();
  const Member& member = membership.members[*member_index % kReplicaCount];
  const ClaimMemberRequest request{static_cast<uint32_t>(*member_index), member.id};
  const Epoch epoch = membership.epoch;
  // Clients do not read from a retired server, so nothing may depend on it.
  if (summary.servers[*member_index].IsVoting()) {
    const auto is_behind = [&](size_t index) { return summary.servers[index].is_behind; };
    if (std::ranges::any_of(GetPeerServerIndexes(*member_index), is_behind) &&
        !co_await WaitUntilPeersHoldAll(set, summary, *member_index, set.GetTiming().operation_timeout))
      co_return MakeError(EBUSY, "set {} is being repaired; run `mendfs heal wait` first", set_index);
  }
  CO_ASSIGN_OR_RETURN(const size_t claimant_index,
                      co_await RequestClaim(session, summary, request, spare_index));
  const TimePoint deadline = session.scheduler.GetTime() + session.cluster.timing.operation_timeout;
  while (membership.epoch == epoch && session.scheduler.GetTime() < deadline) {
    for (size_t index = 0; index < kReplicaCount; ++index) set.GetChannel(index).SendPing();
    co_await session.scheduler.Sleep(session.cluster.timing.hedge_delay);
  }
  if (member.server_index == claimant_index) co_return claimant_index;
  co_return MakeError(EAGAIN, "server {} has not joined set {}; see `mendfs status`", claimant_index,
                      set_index);
}

}  // namespace mendfs
