#include "heal/admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "heal/lost_key_repair.h"
#include "heal/open_file_exchange.h"
#include "heal/space_exchange.h"
#include "protocol/scan_merge.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentReads = 128;

Task<> ScanPeer(HealContext& context, size_t peer_index, const Key& begin, ScanReply& page) {
  while (true) {
    if (Outcome<ScanReply> reply = co_await CallReplica(
            context.GetPeers(), peer_index, ScanRequest{.begin = begin, .lists_lost_keys = true})) {
      page = std::move(*reply);
      co_return;
    }
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
  }
}

// A version that only one peer holds may or may not have been chosen with the lost disk. A read decides that
// between the peers, with its blobs, so a learner never installs an unchosen version.
Task<> CopyDisputedKey(HealContext& context, Key key) {
  CountBranch("learner reads a disputed key");
  while (true) {
    if (const Result<SnapshotPointer> snapshot = co_await context.GetSession().reader.Read(key)) {
      const Value& value = (*snapshot)->value;
      context.replica.records.StoreLearned(key, {(*snapshot)->version, Encode(value)}, value, {});
      if (GetKind(key) == KeyKind::kGuard)
        context.replica.records.MergeShardChanges(key, (*snapshot)->shard.recent);
      co_return;
    }
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
  }
}

// One peer may have dropped a tombstone that the other still holds. No record then says as much as the
// tombstone, because it stands for any history up to the horizon.
bool IsCoveredByHorizon(const ScanRowPair& pair, Clock horizon) {
  if (pair.first != nullptr && pair.second != nullptr) return false;
  const Record& record = (pair.first != nullptr ? pair.first : pair.second)->record;
  const Result<Value> value = Decode<Value>(record.value);
  return value && value->IsTombstone() &&
         std::max(record.version.ballot.clock, value->GetMaxClock()) <= horizon;
}

using PagePair = std::array<ScanReply, 2>;

Task<> ScanPeers(HealContext& context, Key begin, std::optional<size_t> survivor_index, PagePair& pages) {
  const std::array<size_t, 2> peer_indexes = context.replica.identity.GetPeerIndexes();
  TaskGroup scans(context.scheduler);
  if (survivor_index) {
    co_await ScanPeer(context, *survivor_index, begin, pages[0]);
    pages[1] = pages[0];
  } else {
    for (size_t rank = 0; rank < pages.size(); ++rank) {
      scans.Spawn(ScanPeer(context, peer_indexes[IsEnabled(SafetyRule::kLearnerCopiesBothPeers) ? rank : 0],
                           begin, pages[rank]));
    }
  }
  co_await scans.WaitForAll();
  context.ObservePeerClocks();
}

Task<> InstallPage(HealContext& context, const MergedScan& merged, TaskGroup& reads) {
  Replica& replica = context.replica;
  for (const ScanRowPair& pair : merged.pairs) {
    if (!context.IsInOwnSet(pair.GetKey())) continue;
    const auto [first, second] = pair;
    if (replica.lost_keys.Contains(pair.GetKey())) continue;
    if (IsCoveredByHorizon(pair, replica.identity.GetMetadata().horizon)) {
      CountBranch("learner skips a tombstone below the horizon");
    } else if (const Result<Value> value =
                   pair.IsAgreed() ? Decode<Value>(first->record.value) : MakeError(EAGAIN);
               !value) {
      co_await reads.WaitUntilBelow(kMaxConcurrentReads);
      reads.Spawn(CopyDisputedKey(context, pair.GetKey()));
    } else {
      replica.records.StoreLearned(first->key, first->record, *value, ReplicaMask().set());
      if (GetKind(first->key) == KeyKind::kGuard) {
        for (const ScanRow* row : {first, second})
          replica.records.MergeShardChanges(row->key, row->shard_changes);
      }
    }
    ++replica.counters.learned_record_count;
  }
  replica.records.EvictStates(kEvictionsPerUse * merged.pairs.size());
}

// The peers scan the next page while this replica installs the current one.
Task<> CopyPages(HealContext& context, std::optional<size_t> survivor_index) {
  Store& store = context.replica.store;
  PagePair next_pages;
  TaskGroup scans(context.scheduler);
  TaskGroup reads(context.scheduler);
  scans.Spawn(ScanPeers(context, Key(), survivor_index, next_pages));
  LogPosition previous_page_position = 0;
  for (bool has_next_page = true; has_next_page;) {
    co_await scans.WaitForAll();
    const PagePair pages = std::exchange(next_pages, {});
    const MergedScan merged = MergeScans(pages[0], pages[1]);
    has_next_page = merged.next_key.has_value();
    if (merged.next_key) scans.Spawn(ScanPeers(context, *merged.next_key, survivor_index, next_pages));
    co_await context.scheduler.Yield();  // Sends the requests.
    InheritLostKeys(context.replica, pages);
    co_await InstallPage(context, merged, reads);
    co_await store.WaitUntilDurable(std::exchange(previous_page_position, store.GetPosition()));
  }
  co_await reads.WaitForAll();
}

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

Task<> CopyRegisters(HealContext& context, PeerMonitor& monitor) {
  Replica& replica = context.replica;
  Identity& identity = replica.identity;
  spdlog::info("rebuilding from both peers; this server does not vote until it has their registers");
  const std::optional<size_t> survivor_index = co_await WaitForSources(identity, monitor);
  if (!identity.GetMetadata().generation) co_await WaitUntilDataFits(context);
  identity.ChooseGeneration();
  replica.lost_keys.Clear();  // The copy starts at the first key again.
  // In the new epoch the peers refuse old ballots, and drop no tombstone until this replica votes.
  Clock horizon = 0;
  co_await monitor.WaitForPeers(survivor_index ? 1 : 2, [&](const PeerHeader& header) {
    if (survivor_index && header.server_index % kReplicaCount != survivor_index) return false;
    horizon = std::max(horizon, header.horizon);
    return header.membership.members[identity.GetReplicaIndex()].generation ==
           identity.GetMetadata().generation;
  });
  identity.RaiseHorizon(horizon);
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    while (survivor_index.value_or(peer_index) == peer_index && !co_await CopyOpenFiles(context, peer_index))
      co_await context.scheduler.Sleep(replica.timing.digest_interval);
  }
  co_await CopyPages(context, survivor_index);
  replica.records.RaiseFloorToClock();
}

Task<> RequestBarrier(HealContext& context, size_t peer_index) {
  const HealBarrierRequest request{HealStage::kRecords, context.replica.identity.GetReplicaIndex()};
  while (!co_await CallReplica(context.GetPeers(), peer_index, request))
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
}

// A replica whose log is not known to be complete may have lost changes that it acknowledged. Each is on one
// peer, and is safe once the other peer has it too. The peers are a quorum meanwhile; if they are not, this
// replica must vote at once. See journal/restart-wait.md.
Task<> WaitUntilPeersAgree(HealContext& context, const PeerMonitor& monitor) {
  const Timing& timing = context.replica.timing;
  const std::array<size_t, 2> peer_indexes = context.replica.identity.GetPeerIndexes();
  const auto is_voting = [&](size_t peer_index) { return monitor.IsVoting(peer_index); };
  spdlog::info("the log may lack its last batch, as after a power cut; waiting for the peers to agree");
  const TimePoint deadline = context.scheduler.GetTime() + timing.operation_timeout;
  TaskScope barriers;
  for (const size_t peer_index : peer_indexes) {
    if (std::ranges::all_of(peer_indexes, is_voting)) barriers.Spawn(RequestBarrier(context, peer_index));
  }
  while (!barriers.IsEmpty() && std::ranges::all_of(peer_indexes, is_voting) &&
         context.scheduler.GetTime() < deadline)
    co_await context.scheduler.Sleep(timing.hedge_delay);
}

}  // namespace

Task<> AdmitReplica(HealContext& context, PeerMonitor& monitor) {
  Replica& replica = context.replica;
  const bool is_learner = replica.identity.GetMetadata().is_learner;
  co_await (is_learner ? CopyRegisters(context, monitor) : ListAndRestoreLostKeys(context, monitor));
  // The leases that an earlier boot or incarnation granted must expire first.
  co_await context.scheduler.Sleep(replica.timing.lease_duration);
  co_await monitor.WaitForPeers(replica.identity.IsSoleSurvivor() ? 0 : 1, [](const PeerHeader& header) {
    return header.state <= ReplicaState::kVoting;
  });
  if (!is_learner && !replica.store.IsLogComplete()) co_await WaitUntilPeersAgree(context, monitor);
  replica.store.DeclareLogComplete();
  // The peers' clocks also cover a ceiling that was in a discarded batch.
  if (IsEnabled(SafetyRule::kCeilingAfterRestart)) replica.records.RaiseFloorToClock();
  replica.identity.StartVoting();
  spdlog::info("voting in epoch {}", replica.identity.GetEpoch());
}

}  // namespace mendfs
