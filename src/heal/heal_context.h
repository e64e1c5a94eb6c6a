// What the healers of one replica share.
#pragma once

#include "client/session.h"
#include "replica/replica.h"
#include "rpc/cluster_client.h"

namespace mendfs {

class HealContext {
 public:
  HealContext(Replica& replica, Network& network, const ClusterMap& map)
      : replica(replica),
        scheduler(replica.scheduler),
        peer_connections_(scheduler, network, map, replica.timing),
        session_(scheduler, network, map, replica.timing) {}

  // The replica's own set, over connections that carry only heal traffic.
  ReplicaSet& GetPeers();
  // A client of the whole cluster, whose ballots are above every ballot that this replica holds.
  Session& GetSession();
  // Observes the clocks of all replies that have arrived from the peers.
  void ObservePeerClocks() { replica.identity.GetClock().Observe(peer_connections_.clock.Tick()); }

  // The start of a step of repair work.
  struct Step {
    TimePoint start_time;
    uint64_t foreground_request_count;
  };
  Step BeginStep() const {
    return {scheduler.GetTime(), replica.counters.read_count + replica.counters.accept_count};
  }
  // If clients were served during the step, pauses for as long as it took. A loaded disk or processor makes
  // steps longer, so repair gives way in proportion to the foreground latency.
  Task<> FinishStep(Step step) const;

  Replica& replica;
  Scheduler& scheduler;

 private:
  ClusterClient peer_connections_;
  Session session_;
};

}  // namespace mendfs
