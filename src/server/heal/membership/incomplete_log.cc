#include "server/heal/membership/incomplete_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "rpc/server_connection.h"
#include "server/heal/maintenance/unlink_resolver.h"
#include "server/heal/records/peer_reconciliation.h"

namespace mendfs {

Task<> LogVerifier::VerifyLog() {
  Replica& replica = context_.replica;
  const Identity& identity = replica.identity;
  const LogEvidence evidence = replica.store.GetLogEvidence();
  if (evidence.state == LogState::kComplete) co_return;
  if (evidence.state == LogState::kSealed) {
    // The sources of a learner, and its later peers if it is a sole survivor, have checked it.
    if (identity.GetMetadata().is_learner || identity.IsSoleSurvivor() ||
        !IsEnabled(SafetyRule::kStartNeedsWitness) || co_await WaitForWitness(evidence.witness_index))
      co_return;
  } else {
    spdlog::info("the log may lack confirmed writes, as after a power cut; comparing it with the peers");
  }
  const bool is_trusted = evidence.state == LogState::kAdopted ||
                          (evidence.state == LogState::kIncomplete && trusts_disk_flushes_);
  co_await ReplaceLostVotes(!is_trusted && !identity.IsSoleSurvivor() &&
                            IsEnabled(SafetyRule::kUnprovenLogNeedsBothPeers));
  if (evidence.state == LogState::kSealed && IsEnabled(SafetyRule::kUnwitnessedStartIsStored))
    co_await AnnounceUnwitnessedStart();
}

Outcome<bool> LogVerifier::HandleSkipPeer(const SkipPeerRequest& request) {
  const Identity& identity = context_.replica.identity;
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    const Member& member = identity.GetMetadata().membership.members[peer_index];
    if (member.server_index != request.server_index || member.id != request.member_id) continue;
    if (std::exchange(skipped_member_ids_[peer_index], member.id) != member.id &&
        awaited_peers_[peer_index]) {
      CountBranch("operator ends the wait for a peer");
      spdlog::warn("an operator has ended the wait for server {}", member.server_index);
    }
    return true;
  }
  return tl::unexpected(Status::kWrongEpoch);
}

// The lower index has priority, so that two members name each other if a whole set shuts down.
Task<size_t> LogVerifier::ChooseWitness() {
  std::array<size_t, 2> peer_indexes = context_.replica.identity.GetPeerIndexes();
  std::ranges::sort(peer_indexes);
  // The monitor's headers may be a second old.
  std::array<std::optional<ReplicaState>, kReplicaCount> states;
  const TimePoint deadline = context_.scheduler.GetTime() + context_.replica.timing.digest_interval / 2;
  const auto fetch_state = [&](size_t index) -> Task<> {
    const Outcome<ServerStatus> status =
        co_await CallReplica(context_.GetPeers(), index, StatusRequest{}, deadline);
    if (status) states[index] = status->state;
  };
  TaskScope calls;
  for (const size_t index : peer_indexes) calls.Spawn(fetch_state(index));
  while (!calls.IsEmpty() && states[peer_indexes[0]] != ReplicaState::kVoting &&
         context_.scheduler.GetTime() < deadline)
    co_await context_.scheduler.Sleep(context_.replica.timing.vote_hedge_delay);
  co_return std::ranges::max(peer_indexes, {}, [&](size_t index) {
    return std::tuple(states[index] == ReplicaState::kVoting, states[index] == ReplicaState::kStarting,
                      states[index] ? std::nullopt : monitor_.GetVotingTime(index));
  });
}

// While this replica does not vote, a learner takes over the records of its predecessor.
Task<bool> LogVerifier::AwaitsHandover(size_t peer_index) {
  const std::optional<Member> predecessor =
      context_.replica.identity.GetMetadata().unchecked_predecessors[peer_index];
  if (!predecessor || !IsEnabled(SafetyRule::kRetiredHolderIsAwaited)) co_return false;
  CountBranch("replica asks for a retired store");
  ServerConnection server(context_.GetPeers().GetCluster(), predecessor->server_index,
                          predecessor->GetAddress(context_.GetMap()));
  const Result<ServerStatus> status =
      co_await server.Call(StatusRequest{}, context_.replica.timing.round_timeout);
  co_return !status || status->member_id == predecessor->id;
}

Task<LogVerifier::PeerAnswer> LogVerifier::AskPeer(size_t peer_index) {
  const std::optional<PeerHeader>& header = monitor_.GetHeader(peer_index);
  bool has_answered = header.has_value();
  if (!header) {
    const Outcome<ServerStatus> status =
        co_await CallReplica(context_.GetPeers(), peer_index, StatusRequest{},
                             context_.scheduler.GetTime() + context_.replica.timing.round_timeout);
    has_answered = (status && status->state > ReplicaState::kVoting) || header;
  }
  if (header && header->state <= ReplicaState::kVoting) co_return PeerAnswer::kChecked;
  const Member& member = context_.replica.identity.GetMetadata().membership.members[peer_index];
  if (skipped_member_ids_[peer_index] == member.id) co_return PeerAnswer::kNoStore;
  co_return has_answered && !co_await AwaitsHandover(peer_index) ? PeerAnswer::kNoStore : PeerAnswer::kSilent;
}

void LogVerifier::SetAwaitedPeers(ReplicaMask peers) {
  const Identity& identity = context_.replica.identity;
  const ReplicaMask new_peers = peers & ~std::exchange(awaited_peers_, peers);
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    if (!new_peers[peer_index]) continue;
    CountBranch("replica waits for a silent peer");
    spdlog::warn(
        "waiting for server {}, which alone may share writes that this disk has lost; start it, or see "
        "`mendfs status`",
        identity.GetMetadata().membership.members[peer_index].server_index);
  }
}

// All starts from one image of the disk have the same witness. It remembers the position of the first, and
// therefore detects the others as rollbacks.
Task<bool> LogVerifier::WaitForWitness(size_t witness_index) {
  Identity& identity = context_.replica.identity;
  for (bool has_announced = false;;) {
    const PeerAnswer answer = co_await AskPeer(witness_index);
    SetAwaitedPeers(answer == PeerAnswer::kSilent ? 1U << witness_index : 0);
    if (answer == PeerAnswer::kNoStore) co_return false;
    // The new position would hide a rollback from the next start, so it follows the check.
    if (answer == PeerAnswer::kChecked && identity.GetState() == ReplicaState::kStarting) {
      if (!IsEnabled(SafetyRule::kWitnessStoresStart) ||
          monitor_.GetKnownPosition(witness_index).boot_id == identity.GetBootId())
        co_return true;
      if (!std::exchange(has_announced, true)) {
        identity.AnnouncePosition();
        monitor_.SendHellos();
      }
    }
    co_await monitor_.WaitForHeader(context_.scheduler.GetTime() + context_.replica.timing.digest_interval);
  }
}

bool LogVerifier::HasRecoveryCount(const PeerHeader& header) const {
  const Identity& identity = context_.replica.identity;
  const size_t index = identity.GetReplicaIndex();
  return header.recovery_counts[index] == identity.GetMetadata().recovery_counts[index];
}

Task<> LogVerifier::AnnounceRecoveryCount() {
  context_.replica.identity.IncrementRecoveryCount();
  co_await WaitUntilStored(std::bind_front(&LogVerifier::HasRecoveryCount, this));
}

// The other peer then detects a second start from the same image, and tells the witness.
Task<> LogVerifier::AnnounceUnwitnessedStart() {
  Identity& identity = context_.replica.identity;
  if (identity.GetState() != ReplicaState::kStarting) co_return;
  CountBranch("start without the witness");
  identity.RecordUnwitnessedStart();
  co_await WaitUntilStored([&](const PeerHeader& header) {
    return header.unwitnessed_starts[identity.GetReplicaIndex()].boot_id == identity.GetBootId();
  });
}

Task<> LogVerifier::WaitUntilStored(std::function<bool(const PeerHeader&)> has_stored) {
  const Identity& identity = context_.replica.identity;
  co_await context_.replica.WaitUntilDurable();
  monitor_.SendHellos();
  while (true) {
    ReplicaMask checked_peers;
    ReplicaMask confirming_peers;
    for (const size_t index : identity.GetPeerIndexes()) {
      const std::optional<PeerHeader>& header = monitor_.GetHeader(index);
      checked_peers[index] = header && header->state <= ReplicaState::kVoting;
      confirming_peers[index] = checked_peers[index] && has_stored(*header);
    }
    if (confirming_peers == checked_peers && (checked_peers.any() || identity.IsSoleSurvivor())) co_return;
    co_await monitor_.WaitForHeader(context_.scheduler.GetTime() + context_.replica.timing.digest_interval);
  }
}

Task<> LogVerifier::ReplaceLostVotes(bool waits_for_silent_peers) {
  // A new one for each attempt would preempt the clients each time.
  std::optional<Clock> fence_clock;
  while (true) {
    std::vector<PeerHeader> headers;
    ReplicaMask silent_peers;
    for (const size_t peer_index : context_.replica.identity.GetPeerIndexes()) {
      if (!waits_for_silent_peers && !monitor_.GetHeader(peer_index)) co_return;
      const PeerAnswer answer = co_await AskPeer(peer_index);
      silent_peers[peer_index] = waits_for_silent_peers && answer == PeerAnswer::kSilent;
      if (const std::optional<PeerHeader>& header = monitor_.GetHeader(peer_index);
          header && answer == PeerAnswer::kChecked)
        headers.push_back(*header);
    }
    // Every quorum has included a sole survivor.
    if (std::ranges::any_of(headers, &PeerHeader::is_sole_survivor)) silent_peers.reset();
    SetAwaitedPeers(silent_peers);
    if (headers.empty() && !waits_for_silent_peers) co_return;
    if (silent_peers.none() && !headers.empty()) {
      if (!fence_clock) {
        fence_clock = context_.replica.identity.GetClock().Tick();
        // A vote that the peers cast after their listing must not complete a quorum with a lost one.
        if (IsEnabled(SafetyRule::kRecoveryPrecedesListing)) co_await AnnounceRecoveryCount();
        continue;
      }
      bool has_unlinks = true;
      for (const PeerHeader& header : headers)
        has_unlinks &= co_await CopyAnnouncedUnlinks(context_, header.member_index % kReplicaCount);
      // Their replies from before the reconciliation may lack a write that this replica has lost.
      if (has_unlinks &&
          std::ranges::all_of(headers, std::bind_front(&LogVerifier::HasRecoveryCount, this)) &&
          co_await ReconcilePeers(context_, std::move(headers), *fence_clock))
        co_return co_await AnnounceRecoveryCount();
    }
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval / 2);
  }
}

}  // namespace mendfs
