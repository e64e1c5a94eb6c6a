#include "server/heal/membership/admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/blobs/omitted_blobs.h"
#include "server/heal/maintenance/lost_announcements.h"
#include "server/heal/maintenance/unlink_resolver.h"
#include "server/heal/membership/handover.h"
#include "server/heal/membership/range_copy.h"
#include "server/heal/open_file_exchange.h"
#include "server/heal/records/lost_key_repair.h"

namespace mendfs {
namespace {

// Returns the index of the sole survivor if this replica copies it, and otherwise once both peers vote.
Task<std::optional<size_t>> WaitForSources(const Identity& identity, PeerMonitor& monitor) {
  const auto [next_index, previous_index] = identity.GetPeerIndexes();
  while (!monitor.IsVoting(next_index) || !monitor.IsVoting(previous_index)) {
    if (monitor.IsVoting(previous_index) && monitor.GetHeader(previous_index)->is_sole_survivor)
      co_return previous_index;
    co_await monitor.WaitForHeader();
  }
  co_return std::nullopt;
}

Task<> RestoreAnnouncedUnlinks(HealContext& context, size_t peer_index) {
  while (!co_await CopyAnnouncedUnlinks(context, peer_index))
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
}

Task<> CopyPeers(HealContext& context, PeerMonitor& monitor) {
  Replica& replica = context.replica;
  Identity& identity = replica.identity;
  spdlog::info("rebuilding from both peers; this server does not vote until it has their registers");
  const std::optional<size_t> survivor_index = co_await WaitForSources(identity, monitor);
  // In the new epoch the peers refuse old ballots, and drop no tombstone until this replica votes.
  Clock horizon = 0;
  co_await monitor.WaitForPeers(survivor_index ? 1 : 2, [&](const PeerHeader& header) {
    if (survivor_index && header.member_index % kReplicaCount != survivor_index) return false;
    horizon = std::max(horizon, header.horizon);
    return header.membership.members[identity.GetReplicaIndex()].id == identity.GetMetadata().member_id;
  });
  identity.RaiseHorizon(horizon);
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    if (survivor_index.value_or(peer_index) != peer_index) continue;
    while (!co_await CopyOpenFiles(context, peer_index))
      co_await context.scheduler.Sleep(replica.timing.digest_interval);
    co_await RestoreAnnouncedUnlinks(context, peer_index);
  }
  std::vector<CopySource> sources;
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    if (survivor_index.value_or(peer_index) == peer_index)
      sources.push_back({&context.GetPeers(), peer_index});
  }
  co_await CopyRecords(context, std::move(sources), SlotRange{});
}

// A key that a peer has lost may have had its only other copy on the predecessor. A server that an operator
// has replaced counts as lost only after replace_after. See also TakeOverInheritedKeys.
Task<> TakeOverLostKeys(HealContext& context, const PeerMonitor& monitor) {
  const Replica& replica = context.replica;
  const ReplicaMetadata& metadata = replica.identity.GetMetadata();
  const bool may_be_live =
      metadata.membership.members[replica.identity.GetReplicaIndex()].cause == JoinCause::kOperator;
  const TimePoint deadline =
      context.scheduler.GetTime() + (may_be_live ? replica.timing.replace_after : Duration());
  while (metadata.predecessor && !replica.lost_keys.IsEmpty()) {
    const std::optional<Handover> handover = co_await PrepareHandover(context, monitor);
    if ((handover && co_await CopyPredecessor(context, monitor, *handover)) ||
        context.scheduler.GetTime() >= deadline)
      break;
    CountBranch("learner waits for its predecessor");
    co_await context.scheduler.Sleep(replica.timing.survey_interval);
  }
}

// Without both peers, the set's only way back to a quorum may be the records of the predecessor.
Task<> CopyRegisters(HealContext& context, PeerMonitor& monitor) {
  const Identity& identity = context.replica.identity;
  TaskScope peer_copy;
  Signal copy_finished(context.scheduler);
  const auto copy_peers = [&]() -> Task<> {
    co_await CopyPeers(context, monitor);
    copy_finished.NotifyAll();
  };
  const auto is_voting = [&](size_t peer_index) { return monitor.IsVoting(peer_index); };
  TaskScope voter_search;
  voter_search.Spawn(RecordLastVoter(context, monitor));
  peer_copy.Spawn(copy_peers());
  while (!peer_copy.IsEmpty() &&
         !co_await copy_finished.Wait(context.scheduler.GetTime() + context.replica.timing.round_timeout)) {
    if (std::ranges::all_of(identity.GetPeerIndexes(), is_voting)) continue;
    const std::optional<Handover> handover = co_await PrepareHandover(context, monitor);
    if (!handover || peer_copy.IsEmpty()) continue;
    peer_copy.CancelAll();
    if (!co_await CopyPredecessor(context, monitor, *handover)) peer_copy.Spawn(copy_peers());
  }
  co_await TakeOverLostKeys(context, monitor);
  context.replica.lost_keys.MarkInherited();
  context.replica.records.RaiseFloorToClock();
}

}  // namespace

Task<> AdmitReplica(HealContext& context, PeerMonitor& monitor, LogVerifier& verifier, BlobCopier& copier) {
  Replica& replica = context.replica;
  const bool is_learner = replica.identity.GetMetadata().is_learner;
  co_await (is_learner ? CopyRegisters(context, monitor) : ListAndRestoreLostKeys(context, monitor));
  if (is_learner) co_await CopyOmittedBlobs(context, copier);
  // A salvage of the index may have dropped announcements.
  TaskScope unlink_copies;
  for (const size_t peer_index : replica.identity.GetPeerIndexes()) {
    if (!is_learner) unlink_copies.Spawn(RestoreAnnouncedUnlinks(context, peer_index));
  }
  // The leases that an earlier boot or incarnation granted must expire first.
  if (!is_learner || IsEnabled(SafetyRule::kSuccessorWaitsForLeases))
    co_await context.scheduler.Sleep(replica.timing.lease_duration);
  co_await verifier.VerifyLog();
  co_await RestoreLostAnnouncements(context);
  co_await monitor.WaitForPeers(replica.identity.IsSoleSurvivor() ? 0 : 1, [](const PeerHeader& header) {
    return header.state <= ReplicaState::kVoting;
  });
  if (is_learner) co_await monitor.AnnounceCompleteCopy();
  co_await monitor.GetDivergedReplicas().WaitUntilNoneServes();
  replica.store.DeclareLogComplete();
  // The peers' clocks also cover a ceiling that was in a discarded batch.
  if (IsEnabled(SafetyRule::kCeilingAfterRestart)) replica.records.RaiseFloorToClock();
  replica.identity.StartVoting();
  spdlog::info("voting in epoch {}", replica.identity.GetEpoch());
}

}  // namespace mendfs
