#include "server/heal/maintenance/summary_publisher.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/directory/latest_stamp.h"
#include "rpc/call.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kShardBatchSize = 256;
// For each destination set. The other keys wait for a later interval.
constexpr size_t kMaxPendingKeyCount = 16 * kShardBatchSize;

class SummaryPublisher {
 public:
  SummaryPublisher(HealContext& context, const PeerMonitor& monitor)
      : context_(context),
        monitor_(monitor),
        replica_(context.replica),
        marks_(replica_.records.GetChangedShards()) {}

  Task<> Run() {
    const Duration interval = replica_.timing.summary_interval;
    while (true) {
      // All servers publish at the same clock, so that one accept of an inode carries all of its shards.
      co_await context_.scheduler.Sleep(interval - Duration(replica_.identity.GetClock().Tick()) % interval);
      if (!HasVotingPeer()) continue;
      for (TableCursor cursor(replica_.store, Table::kChangedShards, kShardBatchSize); !cursor.IsAtEnd();) {
        std::vector<Key> keys = GetKeys(co_await cursor.ReadBatch());
        std::erase_if(keys, [this](const Key& key) { return !CanPublish(key); });
        if (!keys.empty() && !co_await PublishBatch(std::move(keys))) break;
      }
    }
  }

 private:
  struct ChangedShard {
    Key guard_key;
    ShardReplies replies;
    Clock own_clock = 0;  // Of the latest change in this replica's list.
  };

  bool HasVotingPeer() const {
    return std::ranges::any_of(replica_.identity.GetPeerIndexes(),
                               [this](size_t index) { return monitor_.IsVoting(index); });
  }

  size_t GetDestination(const Key& guard_key) const {
    return context_.GetMap().GetSetIndex(GetSlot(MakeInodeKey(GetFileId(guard_key))));
  }

  bool CanPublish(const Key& guard_key) {
    if (!context_.IsInOwnSet(guard_key) || !IsCanonicalKey(guard_key)) {
      marks_.StartPublication(guard_key);
      marks_.FinishPublication(guard_key);
      return false;
    }
    const std::set<Key>& pending = pending_keys_[GetDestination(guard_key)];
    return pending.size() < kMaxPendingKeyCount && !pending.contains(guard_key) &&
           !replica_.lost_keys.Contains(guard_key);
  }

  // Reads the peers' lists, because only a chosen change may be published. Returns false without a quorum.
  Task<bool> PublishBatch(std::vector<Key> keys) {
    const RowPins pins = co_await replica_.records.PinRows(keys, KeyAccess::kRead);
    if (!replica_.identity.IsVoting()) co_return false;
    std::vector<ShardSummary> own_shards;
    for (const Key& key : keys) {
      marks_.StartPublication(key);
      own_shards.push_back(replica_.records.LoadShard(key));
    }
    co_await replica_.WaitUntilDurable();
    const auto [first_peer, second_peer] = replica_.identity.GetPeerIndexes();
    const size_t own_index = replica_.identity.GetReplicaIndex();
    Call call(context_.GetPeers(), ReadShardsRequest{keys});
    if (!marks_.unanswered_read_time) marks_.unanswered_read_time = context_.scheduler.GetTime();
    const auto have_both_answered = [&] {
      if (call.CountStatus(Status::kOk) > 0) marks_.unanswered_read_time.reset();
      return call.CountStatus(Status::kOk) == kQuorumSize;
    };
    co_await call.Gather({.order = {first_peer, second_peer, own_index}, .total_count = kQuorumSize},
                         have_both_answered);
    if (!replica_.identity.IsVoting()) co_return false;
    call.replies[own_index] = own_shards;
    std::map<size_t, std::vector<ChangedShard>> shards_by_set;
    for (size_t index = 0; index < keys.size(); ++index) {
      ShardReplies replies = SelectShard(call.replies, index);
      if (replies.size() < kQuorumSize) co_return false;
      shards_by_set[GetDestination(keys[index])].push_back(
          {keys[index], std::move(replies), own_shards[index].recent.GetLatestClock()});
    }
    for (auto& [set_index, shards] : shards_by_set) sends_.Spawn(Send(set_index, std::move(shards)));
    co_return true;
  }

  // Never repairs an entry, which would preempt its writer. The record heal does that, if it is needed.
  Task<> AddUpdate(const ChangedShard& shard, PublishSummariesRequest& request) {
    const Result<ShardStamp> stamp = co_await FindLatestStamp(context_.GetSession(), shard.guard_key,
                                                              shard.replies, 0, {.only_polls = true});
    if (stamp) request.updates.push_back({GetFileId(shard.guard_key), *stamp});
    // The peer that completes the quorum of a later change may be lost before it publishes that.
    const bool may_be_chosen_later =
        stamp && stamp->clock < shard.own_clock &&
        replica_.identity.GetClock().GetAge(shard.own_clock) < replica_.timing.history_lifetime;
    if (!stamp || may_be_chosen_later) marks_.Mark(shard.guard_key);
  }

  // The marks of a failed publication stay for a later interval.
  Task<> Send(size_t set_index, std::vector<ChangedShard> shards) {
    std::set<Key>& pending = pending_keys_[set_index];
    PublishSummariesRequest request;
    TaskGroup decisions(context_.scheduler);
    for (const ChangedShard& shard : shards) {
      pending.insert(shard.guard_key);
      decisions.Spawn(AddUpdate(shard, request));
    }
    co_await decisions.WaitForAll();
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
  }

  HealContext& context_;
  const PeerMonitor& monitor_;
  Replica& replica_;
  ChangedShards& marks_;
  std::map<size_t, std::set<Key>> pending_keys_;  // By destination set.
  TaskScope sends_;
};

}  // namespace

Task<> PublishSummaries(HealContext& context, const PeerMonitor& monitor) {
  co_await SummaryPublisher(context, monitor).Run();
}

}  // namespace mendfs
