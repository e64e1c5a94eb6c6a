#include "server/heal/membership/adopted_address.h"

#include "base/test_hooks.h"
#include "client/health/pending_repair.h"
#include "register/membership_proposer.h"

namespace mendfs {
namespace {

// Returns the membership of the peers that vote in this epoch, if at least `min_count` do, and they agree.
// The own one may have lost addresses to `server adopt` with an outdated configuration.
std::optional<Membership> FindPeerMembership(const Identity& identity, const PeerMonitor& monitor,
                                             size_t min_count) {
  std::vector<Membership> memberships;
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    const std::optional<PeerHeader>& header = monitor.GetHeader(peer_index);
    if (header && identity.IsVoterInSameEpoch(*header)) memberships.push_back(header->membership);
  }
  if (memberships.size() < min_count || memberships.front() != memberships.back()) return std::nullopt;
  return memberships.front();
}

}  // namespace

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
      if (member.cause != JoinCause::kRecovery) member.cause = JoinCause::kMove;
      if (const Result<Membership> chosen = co_await ProposeMembership(
              context.GetPeers(), current, current.MakeSuccessor(identity.GetReplicaIndex(), member)))
        identity.MergeMembership(*chosen);
    }
    co_await context.scheduler.Sleep(context.replica.timing.survey_interval);
  }
}

Task<> ProposeOfflineChanges(HealContext& context, const PeerMonitor& monitor) {
  Identity& identity = context.replica.identity;
  const ReplicaMetadata& metadata = identity.GetMetadata();
  while (true) {
    if (metadata.needs_repair_mark && AwaitsRepair(metadata.membership)) identity.ClearRepairMarkRequest();
    if (metadata.late_rollback_server_index && !metadata.needs_repair_mark &&
        !AwaitsRepair(metadata.membership))
      identity.ClearLateRollback();
    const std::vector<HistoryId> history_ids = metadata.ListPendingHistoryIds();
    const bool has_changes = metadata.needs_repair_mark || metadata.IsOwnAdoptionPending();
    if (identity.GetEpoch() >= metadata.min_epoch && !has_changes) {
      if (!metadata.late_rollback_server_index) co_await identity.WaitForLateRollback();
      co_await context.scheduler.Sleep(context.replica.timing.survey_interval);
      continue;
    }
    // Without a history id, two outdated copies alone must not jump past the later epochs of a member that
    // still has its disk.
    std::optional<Membership> current = FindPeerMembership(identity, monitor, 2);
    const Epoch min_epoch = current ? metadata.min_epoch : 0;
    if (!current && has_changes) current = FindPeerMembership(identity, monitor, 1);
    if (current && CheckAddress(current->members[identity.GetReplicaIndex()],
                                context.GetMap().GetServerAddress(metadata.server_index))) {
      Membership successor = current->MakeSuccessor();
      successor.epoch = std::max(successor.epoch, min_epoch);
      for (const HistoryId id : history_ids) successor.AddHistoryId(id);
      if (!history_ids.empty()) successor.epoch = DrawHistoryEpoch(context.scheduler, successor.epoch);
      if (metadata.needs_repair_mark)
        successor.members[identity.GetReplicaIndex()].cause = JoinCause::kRecovery;
      if (const Result<Membership> chosen =
              co_await ProposeMembership(context.GetPeers(), *current, successor))
        identity.MergeMembership(*chosen);
    }
    co_await context.scheduler.Sleep(context.replica.timing.hedge_delay);
  }
}

}  // namespace mendfs
