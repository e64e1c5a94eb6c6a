#include "server/heal/records/lost_key_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "base/codec.h"
#include "base/key_order.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/records/local_rewrite.h"
#include "server/replica/counter_margin.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentRestores = 128;
constexpr size_t kMaxLoggedKeyCount = 10;

// A peer that is starting may wait for this replica in turn. It has every record that it has confirmed,
// because the monitor keeps no header of a peer whose log is older than this replica remembers.
bool CanListKeys(const PeerMonitor& monitor, size_t peer_index) {
  const std::optional<PeerHeader>& header = monitor.GetHeader(peer_index);
  return header && header->state <= ReplicaState::kVoting;
}

// Returns false if the peer does not answer.
Task<bool> ListKeysOnPeer(HealContext& context, const PeerMonitor& monitor, size_t peer_index,
                          KeyRange range) {
  Replica& replica = context.replica;
  std::vector<LostKey> lost_keys;
  const auto add_if_absent = [&](const Key& key) {
    if (!replica.records.LoadRecord(key).version.HasRecord()) lost_keys.push_back({key, {true, true, true}});
  };
  for (std::optional<Key> begin = range.begin; begin;) {
    const ScanLostRangeRequest request{*begin, range.end};
    const Outcome<ScanReply> page = co_await (
        monitor.IsVoting(peer_index) ? CallReplica(context.GetPeers(), peer_index, request.MakeScan())
                                     : CallReplica(context.GetPeers(), peer_index, request));
    if (!page) co_return false;
    for (const ScanRow& row : page->rows) add_if_absent(row.key);
    for (const LostKey& lost : page->lost_keys) add_if_absent(lost.key);
    begin = page->next_key;
  }
  if (IsEnabled(SafetyRule::kLostKeysAreRestored)) replica.lost_keys.Add(lost_keys);
  co_return true;
}

// A key that the peer does not list had no record here either, or a tombstone that the peer has dropped.
Task<> ListLostKeys(HealContext& context, PeerMonitor& monitor) {
  Identity& identity = context.replica.identity;
  LostKeys& lost_keys = context.replica.lost_keys;
  for (size_t rank = 0; !lost_keys.GetUnlistedRanges().empty(); rank = 1 - rank) {
    const size_t peer_index = identity.GetPeerIndexes()[rank];
    const auto boot_id = monitor.GetHeader(peer_index).value_or(PeerHeader{}).boot_id;
    const std::vector<KeyRange> ranges = lost_keys.GetUnlistedRanges();
    std::vector<KeyRange> remaining_ranges;
    for (const KeyRange& range : ranges) {
      if (!CanListKeys(monitor, peer_index) || lost_keys.IsExcluded(peer_index) ||
          !co_await ListKeysOnPeer(context, monitor, peer_index, range))
        remaining_ranges.push_back(range);
    }
    if (remaining_ranges.size() == ranges.size()) {
      co_await context.scheduler.Sleep(context.replica.timing.digest_interval / 4);
      continue;
    }
    context.ObservePeerClocks();
    const Clock scan_clock = identity.GetClock().Tick();
    while (CanListKeys(monitor, peer_index) && monitor.GetHeader(peer_index)->clock <= scan_clock)
      co_await context.scheduler.Sleep(context.replica.timing.digest_interval / 4);
    const std::optional<PeerHeader>& header = monitor.GetHeader(peer_index);
    if (!header || !CanListKeys(monitor, peer_index) || header->boot_id != boot_id) continue;
    identity.RaiseHorizon(header->horizon);
    lost_keys.SetUnlistedRanges(std::move(remaining_ranges));
  }
}

// One holder's record is at or above the lost one. Otherwise the two peers are a quorum of their own.
bool AreSufficient(ReplicaMask peers, const LostKey& lost) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (peers[index] && (lost.holders[index] || !IsEnabled(SafetyRule::kLostKeysAreRestored))) return true;
  }
  return peers.count() >= kQuorumSize;
}

// The highest record among the promises.
struct PeerRecord {
  Record record;
  bool is_chosen = false;
  ReplicaMask holders;
  Clock horizon = 0;
  RecentChanges shard_changes;
};

Task<std::optional<PeerRecord>> PreparePeers(HealContext& context, const LostKey& lost, Ballot ballot) {
  const auto [next_index, previous_index] = context.replica.identity.GetPeerIndexes();
  Call call(context.GetPeers(), ReadRequest{.key = lost.key, .ballot = ballot});
  const GatherPlan plan{.order = {next_index, previous_index}, .total_count = 2};
  const bool has_promises = co_await call.Gather(plan, [&] {
    ReplicaMask peers;
    for (size_t index = 0; index < kReplicaCount; ++index) peers[index] = call.replies[index].has_value();
    return AreSufficient(peers, lost);
  });
  context.ObservePeerClocks();
  if (!has_promises) co_return std::nullopt;
  PeerRecord base;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<ReadReply>& reply = call.replies[index];
    if (!reply) continue;
    base.horizon = std::max(base.horizon, reply->horizon);
    base.shard_changes.Merge(reply->shard.recent);
    if (reply->record.version < base.record.version) continue;
    if (reply->record.version > base.record.version) base.holders.reset();
    base.record = reply->record;
    base.is_chosen = reply->is_chosen || base.holders.any();
    base.holders.set(index);
  }
  co_return base;
}

// An audit frees only the blobs up to the version of the record, and needs a record.
Task<> EraseBlobsOfLaterVersions(Replica& replica, const Key& key) {
  for (KeyRange range{key, GetPrefixEnd(key)};;) {
    const std::vector<std::string> blob_keys = co_await replica.store.ListBlobs(range, kMaxBatchCount);
    if (blob_keys.empty()) co_return;
    const RowPins pins = co_await replica.store.PinRows(Table::kBlobs, blob_keys);
    const Version version = replica.records.LoadState(key).version;
    for (const std::string& blob_key : blob_keys) {
      if (GetBlobId(blob_key).version > version) replica.store.EraseBlob(blob_key);
    }
    range.begin = GetSuccessorKey(blob_keys.back());
  }
}

Task<> RestoreKey(HealContext& context, const LostKey& lost, std::vector<Key>& restored_keys) {
  Replica& replica = context.replica;
  const Key& key = lost.key;
  const RowPins pins = co_await replica.records.PinRows({&key, 1}, KeyAccess::kChange);
  const Ballot ballot = context.GetOwnRegisters().GetProposer().MakeBallot(key);
  const std::optional<PeerRecord> base = co_await PreparePeers(context, lost, ballot);
  if (!base || ballot.epoch != replica.identity.GetEpoch()) co_return;
  const Slot slot = GetSlot(key);
  const bool needs_margin = IsCounterKey(key) && (replica.gates.GetState(slot) != GateState::kMoved ||
                                                  replica.lost_keys.Contains(MakeSlotGateKey(slot)));
  const bool needs_vote = needs_margin || (base->record.version.HasRecord() && !base->is_chosen);
  if (needs_vote && !replica.identity.IsVoting()) co_return;
  if (needs_margin) {
    // After an accepted loss, the peer's count may be below numbers that are in use.
    const Value value = AddCounterMargin(context.scheduler, key, base->record);
    if (!co_await AcceptRewrite(context, key, {{ballot, 1}, Encode(value)}, value, ballot)) co_return;
  } else if (base->record.version.HasRecord()) {
    const Result<Value> value = DecodeValue(key, base->record.value);
    if (!value) co_return;
    if (base->is_chosen) {
      replica.records.StoreLearned(key, base->record, *value, base->holders);
    } else if (!co_await AcceptRewrite(context, key, base->record, *value, ballot)) {
      co_return;
    }
  } else {
    replica.identity.RaiseHorizon(base->horizon);
    replica.records.RaiseFloorToClock();
  }
  if (GetKind(key) == KeyKind::kInode) co_await EraseBlobsOfLaterVersions(replica, key);
  if (GetKind(key) == KeyKind::kGuard) replica.records.MergeShardChanges(key, base->shard_changes);
  const KeyState& state = replica.records.LoadState(key);
  if (GetKind(key) == KeyKind::kInode && state.version.HasRecord())
    replica.records.GetAudits().Mark(key, state.traits.file_bytes, /*may_have_garbage=*/true);
  CountBranch("lost key restored");
  restored_keys.push_back(key);
}

// After LostKeys::AcceptLoss every peer counts as a holder, although this replica's missed log may still
// bring it the lost record. Restoring the older one first would erase the blobs that the logged one
// references.
bool MayBeInMissedLog(Replica& replica, ReplicaMask peers, const LostKey& lost) {
  if (!replica.lost_keys.IsLossAccepted() || !std::ranges::all_of(lost.holders, std::identity()))
    return false;
  const MissedLog& log = replica.records.GetWorkTables().GetMissedLog();
  return std::ranges::any_of(replica.identity.GetPeerIndexes(),
                             [&](size_t index) { return peers[index] && !log.IsEmpty(index); });
}

// Returns whether it has restored a key.
Task<bool> RestoreKeys(HealContext& context, const PeerMonitor& monitor) {
  Replica& replica = context.replica;
  const std::vector<LostKey> lost_keys = replica.lost_keys.List();
  std::vector<Key> restored_keys;
  TaskGroup restores(context.scheduler);
  for (const LostKey& lost : lost_keys) {
    ReplicaMask voting_peers;
    for (const size_t index : replica.identity.GetPeerIndexes())
      voting_peers[index] = monitor.IsVoting(index);
    if (!AreSufficient(voting_peers, lost) || MayBeInMissedLog(replica, voting_peers, lost)) continue;
    co_await restores.WaitUntilBelow(kMaxConcurrentRestores);
    restores.Spawn(RestoreKey(context, lost, restored_keys));
  }
  co_await restores.WaitForAll();
  replica.lost_keys.Remove(restored_keys);
  co_return !restored_keys.empty();
}

}  // namespace

Task<> ListAndRestoreLostKeys(HealContext& context, PeerMonitor& monitor) {
  if (context.replica.lost_keys.IsEmpty()) co_return;
  spdlog::info("restoring the records that the index has lost; this needs one peer that has them");
  co_await ListLostKeys(context, monitor);
  // An entry may have to wait for its guard.
  for (bool has_progress = true; has_progress;) has_progress = co_await RestoreKeys(context, monitor);
}

void InheritLostKeys(Replica& replica, size_t source_index, std::vector<LostKey> keys, bool is_sole_source) {
  for (LostKey& lost : keys) {
    CountBranch("learner inherits a lost key");
    if (is_sole_source) lost.holders = {};
    lost.holders[replica.identity.GetReplicaIndex()] = lost.holders[source_index] = false;
  }
  replica.lost_keys.Add(keys);
}

Task<> RestoreRemainingLostKeys(HealContext& context, const PeerMonitor& monitor) {
  const LostKeys& lost_keys = context.replica.lost_keys;
  if (lost_keys.IsEmpty()) co_return;
  co_await RestoreKeys(context, monitor);
  const std::vector<LostKey> keys = lost_keys.List();
  for (const LostKey& lost : std::span(keys).first(std::min(keys.size(), kMaxLoggedKeyCount))) {
    spdlog::error("{} is one of {} keys that are refused until a peer has their latest record",
                  FormatKey(lost.key), keys.size());
  }
  while (!lost_keys.IsEmpty()) {
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
    co_await RestoreKeys(context, monitor);
  }
  spdlog::info("all lost keys are restored");
}

}  // namespace mendfs
