// What the healers of one replica share.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/session.h"
#include "cluster/quorum_clock.h"
#include "register/set_registers.h"
#include "rpc/cluster_client.h"
#include "server/heal/membership/retired_members.h"
#include "server/replica/open_file_table.h"
#include "server/replica/replica.h"
#include "server/replica/state_batch.h"

namespace mendfs {

class HealContext {
 public:
  HealContext(Replica& replica, Network& network, const ClusterMap& map)
      : replica(replica),
        scheduler(replica.scheduler),
        peer_connections_(scheduler, network, map, replica.timing),
        session_(scheduler, network, map, replica.timing) {
    peer_connections_.history_switch = HistorySwitch::kNever;
    peer_connections_.default_flags = {.is_replication = true};
    session_.cluster.history_switch = HistorySwitch::kAfterTimeout;
  }

  // The replica's own set, over connections that carry only heal traffic, which passes the gates.
  ReplicaSet& GetPeers();
  // A client of the whole cluster, whose ballots are above every ballot that this replica holds.
  Session& GetSession();
  // That of the session, which has the server's layout and slot map.
  ClusterClient& GetCluster() { return session_.cluster; }
  // The registers of the replica's own set, in any slot. Its ballots are like those of the session.
  SetRegisters& GetOwnRegisters();
  // The longest that the requests of clients are known to wait, at this server or another.
  Duration GetClientDelay() const {
    return std::max(
        {replica.queue_delay.Get(), peer_connections_.peak_delay.Get(), session_.cluster.peak_delay.Get()});
  }
  // Observes the clocks of all replies that have arrived from the peers.
  void ObservePeerClocks() { replica.identity.GetClock().Observe(peer_connections_.clock.Tick()); }
  RetiredMembers& GetRetiredMembers() { return retired_members_; }
  const ClusterMap& GetMap() const { return peer_connections_.map; }
  uint64_t GetCorruptMessageCount() const {
    return peer_connections_.corruptions.GetCount() + session_.cluster.corruptions.GetCount();
  }

  // Calls visit(item) for each item, and yields at the end of a background step. Stops and returns false if
  // the epoch changes or the replica stops voting.
  template <typename Items, typename Visit>
  Task<bool> VisitInSteps(Items& items, Visit visit) {
    const Epoch epoch = replica.identity.GetEpoch();
    for (auto& item : items) {
      if (scheduler.IsStepOver()) {
        co_await scheduler.Yield();
        if (replica.identity.GetEpoch() != epoch || !replica.identity.IsVoting()) co_return false;
      }
      replica.records.EvictStates(kEvictionsPerUse);
      visit(item);
    }
    co_return true;
  }

  // The same for keys of `batch`, whose rows it loads first.
  template <typename Visit>
  Task<bool> VisitStates(StateBatch& batch, std::span<BatchItem> items, Visit visit,
                         KeyAccess access = KeyAccess::kState) {
    const Epoch epoch = replica.identity.GetEpoch();
    if (access == KeyAccess::kChange) co_await replica.store.GetBackgroundBudget().WaitForLateCheckpoint();
    RowPins pins;
    for (bool is_loaded = true; !items.empty();) {
      co_await scheduler.YieldIfStepOver();
      co_await batch.Load();
      if (!is_loaded) pins = co_await batch.PinRows(items, access);
      if (replica.identity.GetEpoch() != epoch || !replica.identity.IsVoting()) co_return false;
      do {
        const std::span<BatchItem> chunk = items.first(std::min(items.size(), StateBatch::kChunkSize));
        replica.records.EvictStates(kEvictionsPerUse * chunk.size());
        batch.WarmStates(chunk);
        is_loaded = batch.TryLoadRows(chunk, access);
        if (!is_loaded) break;
        items = items.subspan(chunk.size());
        for (BatchItem& item : chunk) visit(item);
      } while (!items.empty() && !scheduler.IsStepOver());
      replica.records.GetWorkTables().GetTombstones().Flush();
    }
    // A read during the last chunk may have failed the store.
    co_return replica.identity.IsVoting();
  }

  Replica& replica;
  Scheduler& scheduler;
  QuorumClock quorum_clock{replica.timing, scheduler.GetTime()};
  OpenFileTable open_files{replica, quorum_clock};

 private:
  ClusterClient peer_connections_;
  RetiredMembers retired_members_{peer_connections_};
  Session session_;
  std::optional<SetRegisters> own_registers_;
};

}  // namespace mendfs
