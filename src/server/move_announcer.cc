#include "server/move_announcer.h"

#include "rpc/call.h"

namespace mendfs {
namespace {

// Without `peer_index`, each request goes to a random member of any set.
Task<> SendMoves(HealContext& context, const AbandonedAddresses& addresses,
                 std::optional<size_t> peer_index) {
  Scheduler& scheduler = context.scheduler;
  const Timing& timing = context.replica.timing;
  ClusterClient& cluster = context.GetPeers().GetCluster();
  while (true) {
    const RecordMoveRequest request{addresses.GetMoves()};
    // The next move must get a higher clock, also after a restart of all servers.
    context.replica.identity.GetClock().Observe(request.moves.back().clock);
    ReplicaSet& set =
        peer_index ? context.GetPeers() : cluster.GetSet(scheduler.DrawRandom() % cluster.GetSetCount());
    const size_t replica_index = peer_index.value_or(scheduler.DrawRandom() % kReplicaCount);
    std::ignore =
        co_await CallReplica(set, replica_index, request, scheduler.GetTime() + timing.round_timeout);
    co_await scheduler.Sleep(timing.survey_interval);
  }
}

}  // namespace

Task<> AnnounceMoves(HealContext& context, PeerMonitor& monitor, AbandonedAddresses& addresses) {
  const Identity& identity = context.replica.identity;
  TaskScope senders;
  while (true) {
    if (senders.IsEmpty() && !addresses.GetMoves().empty()) {
      for (const size_t peer_index : identity.GetPeerIndexes())
        senders.Spawn(SendMoves(context, addresses, peer_index));
      senders.Spawn(SendMoves(context, addresses, std::nullopt));
    }
    co_await monitor.WaitForHeader();
  }
}

}  // namespace mendfs
