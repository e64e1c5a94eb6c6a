#include "server/move_announcer.h"

#include <algorithm>
#include <map>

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

bool NeedsFence(const ReplicaAddress& lost, const Identity& identity, const ClusterMap& map) {
  const auto is_configured = [&](size_t server_index, const std::string& address) {
    return server_index < map.GetServerCount() && map.GetServerAddress(server_index) == address;
  };
  const auto has_address = [&](const Member& member) { return member.GetAddress(map) == lost.address; };
  // A backup that runs on other machines has neither address, and must not stop the original servers.
  return lost.set_index == identity.GetSetIndex() &&
         (is_configured(lost.server_index, lost.address) ||
          is_configured(lost.observer_index, lost.observer_address)) &&
         std::ranges::none_of(identity.GetMetadata().membership.members, has_address);
}

// Two lost replicas are a quorum of their epoch. Each waits for lease_duration before it votes, and stops
// once it has received a header with a later epoch.
Task<> FenceLostReplicas(HealContext& context, const AbandonedAddresses& addresses) {
  Replica& replica = context.replica;
  const auto send_header = [&](ServerConnection& server) -> Task<> {
    const HelloRequest request{replica.identity.MakeHeader()};
    co_await replica.WaitUntilDurable();
    std::ignore = co_await server.Call(request, replica.timing.lease_duration / 2);
  };
  std::map<std::pair<size_t, std::string>, ServerConnection> connections;
  TaskScope calls;
  while (true) {
    for (const ReplicaAddress& lost : addresses.GetLostReplicas()) {
      if (replica.identity.IsStalled() || !NeedsFence(lost, replica.identity, context.GetMap())) continue;
      const auto entry =
          connections.try_emplace({lost.server_index, lost.address}, context.GetPeers().GetCluster(),
                                  lost.server_index, lost.address);
      calls.Spawn(send_header(entry.first->second));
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
