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
  if (identity.GetMetadata().is_newly_formatted && IsEnabled(SafetyRule::kFirstVoteNeedsBothPeers))
    co_await VerifySetIsNew();
  if (evidence.state == LogState::kComplete) co_return;
  if (evidence.state == LogState::kSealed) {
    // The sources of a learner, and its later peers if it is a sole survivor, have checked it.
    if (identity.GetMetadata().is_learner || identity.IsSoleSurvivor() ||
        !IsEnabled(SafetyRule::kStartNeedsWitness) || co_await WaitForWitnesses(evidence.witness_index))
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

// Only a peer's store can tell that the set has run before, so no other answer and no operator ends the wait.
Task<> LogVerifier::VerifySetIsNew() {
  const Identity& identity = context_.replica.identity;
  const auto has_store = [](const PeerHeader& header) { return header.state <= ReplicaState::kVoting; };
  const auto matches_peer = [&](const auto& predicate, size_t index) {
    const std::optional<PeerHeader>& header = monitor_.GetHeader(index);
    return header && predicate(*header);
  };
  const std::array<size_t, 2> peer_indexes = identity.GetPeerIndexes();
  if (identity.IsSoleSurvivor()) co_return;
  if (!matches_peer(has_store, peer_indexes[0]) || !matches_peer(has_store, peer_indexes[1])) {
    spdlog::info("this server is newly formatted, and votes once both peers have answered with a store");
    co_await monitor_.WaitForPeers(2, has_store);
  }
  // An earlier disk of this server may have confirmed writes before it announced a position.
  const auto has_voted = [](const PeerHeader& header) { return header.position > 0; };
  if (matches_peer(has_voted, peer_indexes[0]) || matches_peer(has_voted, peer_indexes[1]))
    co_await ReplaceLostVotes(/*waits_for_silent_peers=*/true);
}

Outcome<bool> LogVerifier::HandleSkipPeer(const SkipPeerRequest& request) {
  Identity& identity = context_.replica.identity;
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    const Member& member = identity.GetMetadata().membership.members[peer_index];
    if (member.server_index != request.server_index || member.id != request.member_id) continue;
    skip_recorded_.NotifyAll();
    // That precedes every vote in the log.
    identity.SetMemberSkipped(member, true);
    if (const std::optional<Member>& predecessor = identity.GetMetadata().unchecked_predecessors[peer_index])
      identity.SetMemberSkipped(*predecessor, true);
    if (std::exchange(skipped_member_ids_[peer_index], member.id) != member.id &&
        awaited_peers_[peer_index]) {
      CountBranch("operator ends the wait for a peer");
      spdlog::warn("an operator has ended the wait for server {}", member.server_index);
    }
    return true;
  }
  return tl::unexpected(Status::kWrongEpoch);
}

Task<> LogVerifier::ClearSkipsAfterReturns() {
  Identity& identity = context_.replica.identity;
  const ReplicaMetadata& metadata = identity.GetMetadata();
  while (true) {
    bool has_skipped_peer = false;
    for (const size_t index : identity.GetPeerIndexes()) {
      const Member member = metadata.membership.members[index];
      if (std::ranges::count(metadata.skipped_member_ids, MakeSkipId(member.id, member.server_index)) == 0)
        continue;
      has_skipped_peer = true;
      // After this barrier, both of its peers hold the member's records.
      const Epoch epoch = identity.GetEpoch();
      if (monitor_.IsVoting(index) &&
          co_await CallReplica(context_.GetPeers(), index, HealBarrierRequest{HealStage::kRecords}) &&
          identity.GetEpoch() == epoch)
        identity.SetMemberSkipped(member, false);
    }
    co_await skip_recorded_.Wait(has_skipped_peer
                                     ? context_.scheduler.GetTime() + context_.replica.timing.survey_interval
                                     : kNoDeadline);
  }
}

// The monitor's headers may be a second old. A peer that has one gets time, because it may only be slow.
Task<PeerStatuses> LogVerifier::FetchPeerStatuses() {
  const Timing& timing = context_.replica.timing;
  PeerStatuses statuses;
  const auto fetch_status = [&](size_t index) -> Task<> {
    const Duration timeout =
        monitor_.GetHeader(index) ? timing.disk_stall_timeout : timing.digest_interval / 2;
    Outcome<ServerStatus> status = co_await CallReplica(context_.GetPeers(), index, StatusRequest{},
                                                        context_.scheduler.GetTime() + timeout);
    if (status) statuses[index] = std::move(*status);
  };
  const TimePoint deadline = context_.scheduler.GetTime() + timing.disk_stall_timeout;
  TaskScope calls;
  for (const size_t index : context_.replica.identity.GetPeerIndexes()) calls.Spawn(fetch_status(index));
  while (!calls.IsEmpty() && context_.scheduler.GetTime() < deadline)
    co_await context_.scheduler.Sleep(timing.vote_hedge_delay);
  co_return statuses;
}

Task<> LogVerifier::NameWitnesses() {
  Replica& replica = context_.replica;
  const PeerStatuses statuses = co_await FetchPeerStatuses();
  const auto has_store = [&](size_t index) {
    return statuses[index] && statuses[index]->state <= ReplicaState::kVoting;
  };
  // The lower index has priority, so that two members name each other if a whole set shuts down.
  std::array<size_t, 2> peer_indexes = replica.identity.GetPeerIndexes();
  std::ranges::sort(peer_indexes);
  const size_t witness_index = std::ranges::max(peer_indexes, {}, [&](size_t index) {
    return std::tuple(has_store(index) && statuses[index]->state == ReplicaState::kVoting, has_store(index),
                      statuses[index] ? std::nullopt : monitor_.GetVotingTime(index),
                      !replica.identity.IsPeerLagging(index));
  });
  // Beside a dead peer, the set needs the other one anyway.
  std::optional<Member> external_witness;
  if (has_store(peer_indexes[0]) == has_store(peer_indexes[1]))
    external_witness = co_await RegisterExternalWitness(context_, statuses);
  // All starts from the image of an earlier shutdown must have the same witnesses.
  if (replica.store.GetLogEvidence().state != LogState::kComplete) co_return;
  if (!external_witness) {
    spdlog::info("the next start needs server {}",
                 replica.identity.GetMetadata().membership.members[witness_index].server_index);
  }
  replica.identity.SetExternalWitness(std::move(external_witness));
  replica.store.SetWitness(witness_index);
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

Task<LogVerifier::WitnessAnswers> LogVerifier::AskWitnesses(size_t witness_index, size_t required_count) {
  const Identity& identity = context_.replica.identity;
  const bool has_external_witness = identity.GetMetadata().external_witness.has_value();
  WitnessAnswers answers;
  for (const size_t index : identity.GetPeerIndexes()) {
    if (index != witness_index && !has_external_witness) continue;
    const PeerAnswer answer = co_await AskPeer(index);
    answers.silent_peers[index] = answer == PeerAnswer::kSilent;
    answers.lacks_store |= answer == PeerAnswer::kNoStore;
    if (answer != PeerAnswer::kChecked) continue;
    ++answers.checked_count;
    if (monitor_.GetKnownPosition(index).boot_id == identity.GetBootId()) ++answers.storing_count;
  }
  if (has_external_witness && answers.checked_count < required_count) {
    const ExternalAnswer answer = co_await AskExternalWitness(context_);
    answers.checked_count += answer.has_checked ? 1 : 0;
    answers.storing_count += answer.has_stored ? 1 : 0;
  }
  co_return answers;
}

// All starts from one image of the disk need the same witness, or two of the same three. One therefore
// remembers the position of the first, and detects the others as rollbacks.
Task<bool> LogVerifier::WaitForWitnesses(size_t witness_index) {
  Identity& identity = context_.replica.identity;
  const size_t required_count =
      identity.GetMetadata().external_witness && IsEnabled(SafetyRule::kStartNeedsTwoWitnesses) ? kQuorumSize
                                                                                                : 1;
  for (bool has_announced = false;;) {
    const WitnessAnswers answers = co_await AskWitnesses(witness_index, required_count);
    const bool is_checked = answers.checked_count >= required_count;
    SetAwaitedPeers(is_checked ? ReplicaMask() : answers.silent_peers);
    if (!is_checked && answers.lacks_store) co_return false;
    // The new position would hide a rollback from the next start, so it follows the check.
    if (is_checked && identity.GetState() == ReplicaState::kStarting) {
      if (!IsEnabled(SafetyRule::kWitnessStoresStart) || answers.storing_count >= required_count)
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
