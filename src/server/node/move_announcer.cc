#include "server/node/move_announcer.h"

#include <algorithm>
#include <map>
#include <set>

#include "rpc/call.h"
#include "rpc/server_connection.h"

namespace mendfs {
namespace {

// Without `peer_index`, each request goes to a random member of any set.
Task<> SendMoves(HealContext& context, const AbandonedAddresses& addresses,
                 std::optional<size_t> peer_index) {
  Scheduler& scheduler = context.scheduler;
  const Timing& timing = context.replica.timing;
  ClusterClient& cluster = context.GetPeers().GetCluster();
  while (true) {
    const RecordMoveRequest request{addresses.GetMoves(), addresses.GetLostReplicas()};
    // The next move must get a higher clock, also after a restart of all servers.
    if (!request.moves.empty()) context.replica.identity.GetClock().Observe(request.moves.back().clock);
    ReplicaSet& set =
        peer_index ? context.GetPeers() : cluster.GetSet(scheduler.DrawRandom() % cluster.GetSetCount());
    const size_t replica_index = peer_index.value_or(scheduler.DrawRandom() % kReplicaCount);
    std::ignore =
        co_await CallReplica(set, replica_index, request, scheduler.GetTime() + timing.round_timeout);
    co_await scheduler.Sleep(timing.survey_interval);
  }
}

// Stores the memberships of the other sets that have lost replicas, whose members may all be down when those
// start.
Task<> FollowRecoveredSets(HealContext& context, AbandonedAddresses& addresses) {
  Replica& replica = context.replica;
  ClusterClient& cluster = context.GetPeers().GetCluster();
  while (true) {
    std::set<uint32_t> set_indexes;
    for (const ReplicaAddress& lost : addresses.GetLostReplicas()) {
      if (lost.set_index != replica.identity.GetSetIndex() && lost.set_index < cluster.GetSetCount())
        set_indexes.insert(lost.set_index);
    }
    for (const uint32_t set_index : set_indexes) {
      ReplicaSet& set = cluster.GetSet(set_index);
      for (size_t index = 0; index < kReplicaCount; ++index) set.GetChannel(index).SendPing();
      if (replica.identity.IsVoting() && replica.store.GetLogSpace() != LogSpace::kExhausted)
        co_await addresses.RecordRecoveredSet(set_index, set.GetMembership());
    }
    co_await context.scheduler.Sleep(replica.timing.survey_interval);
  }
}

// For another set, the header has only the membership. See PeerMonitor::HandleHello.
std::optional<PeerHeader> MakeFenceHeader(Identity& identity, const AbandonedAddresses& addresses,
                                          uint32_t set_index) {
  if (set_index == identity.GetSetIndex()) return identity.MakeHeader();
  const auto recovered = addresses.GetRecoveredSets().find(set_index);
  if (recovered == addresses.GetRecoveredSets().end()) return std::nullopt;
  return PeerHeader{.member_index = static_cast<uint32_t>(set_index * kReplicaCount),
                    .state = ReplicaState::kDamaged,
                    .membership = recovered->second};
}

bool NeedsFence(const ReplicaAddress& lost, const Membership& membership, const ClusterMap& map) {
  const auto is_configured = [&](size_t server_index, const std::string& address) {
    return server_index < map.GetServerCount() && map.GetServerAddress(server_index) == address;
  };
  const auto has_address = [&](const Member& member) { return member.GetAddress(map) == lost.address; };
  // A backup that runs on other machines has neither address, and must not stop the original servers.
  return (is_configured(lost.server_index, lost.address) ||
          is_configured(lost.observer_index, lost.observer_address)) &&
         std::ranges::none_of(membership.members, has_address);
}

// Two lost replicas are a quorum of their epoch. Each waits for lease_duration before it votes, and stops
// once it has received a header that supersedes its own, or a voter's of a diverged history.
Task<> FenceLostReplicas(HealContext& context, const AbandonedAddresses& addresses) {
  Replica& replica = context.replica;
  const auto send_header = [&](ServerConnection& server, PeerHeader header) -> Task<> {
    const HelloRequest request{std::move(header)};
    co_await replica.WaitUntilDurable();
    std::ignore = co_await server.Call(request, replica.timing.lease_duration / 2);
  };
  std::map<std::pair<size_t, std::string>, ServerConnection> connections;
  TaskScope calls;
  while (true) {
    for (const ReplicaAddress& lost : addresses.GetLostReplicas()) {
      const std::optional<PeerHeader> header = MakeFenceHeader(replica.identity, addresses, lost.set_index);
      if (replica.identity.IsStalled() || !header || !NeedsFence(lost, header->membership, context.GetMap()))
        continue;
      const auto entry =
          connections.try_emplace({lost.server_index, lost.address}, context.GetPeers().GetCluster(),
                                  lost.server_index, lost.address);
      calls.Spawn(send_header(entry.first->second, *header));
    }
    co_await context.scheduler.Sleep(replica.timing.lease_duration / 4);
  }
}

}  // namespace

Task<> AnnounceMoves(HealContext& context, PeerMonitor& monitor, AbandonedAddresses& addresses) {
  const Identity& identity = context.replica.identity;
  TaskScope senders;
  while (true) {
    if (senders.IsEmpty() && (!addresses.GetMoves().empty() || !addresses.GetLostReplicas().empty())) {
      for (const size_t peer_index : identity.GetPeerIndexes())
        senders.Spawn(SendMoves(context, addresses, peer_index));
      senders.Spawn(SendMoves(context, addresses, std::nullopt));
      senders.Spawn(FenceLostReplicas(context, addresses));
      senders.Spawn(FollowRecoveredSets(context, addresses));
    }
    co_await monitor.WaitForHeader();
    for (const size_t peer_index : identity.GetPeerIndexes()) {
      if (identity.IsVoting() && monitor.GetHeader(peer_index) &&
          context.replica.store.GetLogSpace() != LogSpace::kExhausted)
        co_await addresses.RecordPeerAddress(identity.GetMetadata(), peer_index, context.GetMap());
    }
  }
}

}  // namespace mendfs
