#include "server/heal/maintenance/summary_publisher.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/maintenance/settle_pool.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kShardBatchSize = 256;
// For each destination set. The other keys wait for a later interval.
constexpr size_t kMaxPendingKeyCount = 16 * kShardBatchSize;

}  // namespace

SummaryPublisher::SummaryPublisher(HealContext& context, const PeerMonitor& monitor)
    : context_(context),
      monitor_(monitor),
      replica_(context.replica),
      marks_(replica_.records.GetChangedShards()) {}

Task<> SummaryPublisher::Run() {
  const Duration interval = replica_.timing.summary_interval;
  while (true) {
    // All servers publish at the same clock, so that one accept of an inode carries all of its shards.
    co_await context_.scheduler.Sleep(interval - Duration(replica_.identity.GetClock().Tick()) % interval);
    if (HasVotingPeer()) co_await RunPass();
  }
}

uint32_t SummaryPublisher::GetPublicationAge(size_t set_index) const {
  const auto time = publication_times_.find(set_index);
  if (time == publication_times_.end()) return UINT32_MAX;
  const auto age = std::chrono::ceil<std::chrono::milliseconds>(context_.scheduler.GetTime() - time->second);
  return static_cast<uint32_t>(std::min<int64_t>(age.count(), UINT32_MAX));
}

bool SummaryPublisher::HasVotingPeer() const {
  return std::ranges::any_of(replica_.identity.GetPeerIndexes(),
                             [this](size_t index) { return monitor_.IsVoting(index); });
}

size_t SummaryPublisher::GetDestination(const Key& key) const {
  return context_.GetCluster().GetSetIndexOfKey(MakeInodeKey(GetFileId(key)));
}

Task<> SummaryPublisher::RunPass() {
  const auto pass = std::make_shared<Pass>(Pass{context_.scheduler.GetTime()});
  for (TableCursor cursor(replica_.store, Table::kChangedShards, kShardBatchSize); !cursor.IsAtEnd();) {
    std::vector<Key> keys = GetKeys(co_await cursor.ReadBatch());
    std::erase_if(keys, [&](const Key& key) { return !CanPublish(key, *pass); });
    if (!keys.empty() && !co_await PublishBatch(std::move(keys), pass)) co_return;
  }
  if (IsEnabled(SafetyRule::kAbandonedRenameIsUnpublished)) co_await CountAbandonedRenames(*pass);
  pass->is_scan_complete = true;
  for (size_t index = 0; index < context_.GetCluster().GetSetCount(); ++index)
    AdvancePublicationTime(index, *pass);
}

bool SummaryPublisher::CanPublish(const Key& guard_key, Pass& pass) {
  // The destination of a move marks each shard that it imports.
  const Slot slot = GetSlot(guard_key);
  if (replica_.gates.CheckSlot(slot, {}) == Status::kWrongSet || !IsCanonicalKey(guard_key)) {
    marks_.StartPublication(guard_key);
    marks_.FinishPublication(guard_key);
    return false;
  }
  // A client could not read this shard either.
  if (replica_.lost_keys.Contains(guard_key) || replica_.gates.IsForeign(slot)) return false;
  const size_t set_index = GetDestination(guard_key);
  const std::set<Key>& pending = pending_keys_[set_index];
  if (replica_.gates.IsOwned(slot) && pending.size() < kMaxPendingKeyCount && !pending.contains(guard_key))
    return true;
  ++pass.unpublished_counts[set_index];
  return false;
}

// A rename into another directory stamps its source when it is settled, which needs the destination's set.
Task<> SummaryPublisher::CountAbandonedRenames(Pass& pass) {
  const auto& start_times = replica_.records.GetWorkTables().GetUnfinishedChanges().GetStartTimes();
  const TimePoint max_time = pass.start_time - 2 * GetSettleDelay(context_);
  std::vector<Key> keys;
  for (const auto& [key, start_time] : start_times) {
    if (start_time < max_time && GetKind(key) == KeyKind::kEntry && !replica_.gates.IsForeign(GetSlot(key)))
      keys.push_back(key);
  }
  for (const Key& key : keys) {
    if (IsBehindPeer(context_)) break;
    co_await context_.scheduler.YieldIfStepOver();
    replica_.records.EvictStates(kEvictionsPerUse);
    const RowPins pins = co_await replica_.records.LoadRows(key, KeyAccess::kState);
    if (replica_.records.LoadState(key).traits.IsOutgoing(key))
      ++pass.unpublished_counts[GetDestination(key)];
  }
}

// Reads the peers' lists, because only a chosen change may be published. Returns false without a quorum.
Task<bool> SummaryPublisher::PublishBatch(std::vector<Key> keys, PassPointer pass) {
  const RowPins pins = co_await replica_.records.PinRows(keys, KeyAccess::kRead);
  const auto is_owned = [this](const Key& key) { return replica_.gates.IsOwned(GetSlot(key)); };
  if (!replica_.identity.IsVoting() || !std::ranges::all_of(keys, is_owned)) co_return false;
  std::vector<ShardSummary> own_shards;
  for (const Key& key : keys) {
    marks_.StartPublication(key);
    own_shards.push_back(replica_.records.LoadShard(key));
  }
  co_await replica_.WaitUntilDurable();
  const auto [first_peer, second_peer] = replica_.identity.GetPeerIndexes();
  const size_t own_index = replica_.identity.GetReplicaIndex();
  Call call(context_.GetPeers(), ReadShardsRequest{keys});
  co_await call.GatherQuorum({.order = {first_peer, second_peer, own_index}, .total_count = kQuorumSize});
  if (!replica_.identity.IsVoting()) co_return false;
  call.replies[own_index] = own_shards;
  std::map<size_t, std::vector<ChangedShard>> shards_by_set;
  for (size_t index = 0; index < keys.size(); ++index) {
    ShardReplies replies = SelectShard(call.replies, index);
    if (replies.size() < kQuorumSize) co_return false;
    shards_by_set[GetDestination(keys[index])].push_back(
        {keys[index], std::move(replies), own_shards[index].recent.GetLatestClock()});
  }
  for (auto& [set_index, shards] : shards_by_set) {
    ++pass->unpublished_counts[set_index];
    sends_.Spawn(Send(set_index, std::move(shards), pass));
  }
  co_return true;
}

// Never repairs an entry, which would preempt its writer. The record heal does that, if it is needed.
Task<Result<>> SummaryPublisher::AddUpdate(const ChangedShard& shard, PublishSummariesRequest& request) {
  const Result<ShardStamp> stamp = co_await FindLatestStamp(context_.GetSession(), shard.guard_key,
                                                            shard.replies, 0, {.only_polls = true});
  if (stamp) request.updates.push_back({GetFileId(shard.guard_key), *stamp});
  // The peer that completes the quorum of a later change may be lost before it publishes that.
  const bool may_be_chosen_later =
      stamp && stamp->clock < shard.own_clock &&
      replica_.identity.GetClock().GetAge(shard.own_clock) < replica_.timing.history_lifetime;
  if (!stamp || may_be_chosen_later) marks_.Mark(shard.guard_key);
  co_return stamp.map([](const ShardStamp&) {});
}

// The marks of a failed publication stay for a later interval.
Task<> SummaryPublisher::Send(size_t set_index, std::vector<ChangedShard> shards, PassPointer pass) {
  std::set<Key>& pending = pending_keys_[set_index];
  PublishSummariesRequest request;
  TaskGroup decisions(context_.scheduler);
  for (const ChangedShard& shard : shards) {
    pending.insert(shard.guard_key);
    decisions.Spawn(AddUpdate(shard, request));
  }
  const bool has_all_stamps = (co_await decisions.Join()).has_value();
  ReplicaSet& set = context_.GetSession().cluster.GetSet(set_index);
  bool is_published = false;
  // All senders choose the same writer, so that the writers of an inode do not contend.
  for (const size_t replica_index : set.OrderVoters()) {
    const TimePoint deadline = context_.scheduler.GetTime() + replica_.timing.operation_timeout;
    is_published = (co_await CallReplica(set, replica_index, request, deadline, true)).has_value();
    if (is_published) break;
    CountBranch("summary sent to another writer");
  }
  for (const ChangedShard& shard : shards) {
    pending.erase(shard.guard_key);
    if (is_published || !IsEnabled(SafetyRule::kSummaryIsRepublished))
      marks_.FinishPublication(shard.guard_key);
  }
  if (!is_published || !has_all_stamps) co_return;
  if (--pass->unpublished_counts[set_index] == 0) pass->unpublished_counts.erase(set_index);
  AdvancePublicationTime(set_index, *pass);
}

void SummaryPublisher::AdvancePublicationTime(size_t set_index, const Pass& pass) {
  if (!pass.is_scan_complete || pass.unpublished_counts.contains(set_index)) return;
  TimePoint& time = publication_times_.try_emplace(set_index, pass.start_time).first->second;
  time = std::max(time, pass.start_time);
}

}  // namespace mendfs
