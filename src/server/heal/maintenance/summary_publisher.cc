#include "server/heal/maintenance/summary_publisher.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kShardBatchSize = 256;
// For each destination set. The other keys wait for a later interval.
constexpr size_t kMaxPendingKeyCount = 16 * kShardBatchSize;

class SummaryPublisher {
 public:
  SummaryPublisher(HealContext& context, const PeerMonitor& monitor, const DigestExchange& digests)
      : context_(context),
        monitor_(monitor),
        digests_(digests),
        replica_(context.replica),
        marks_(replica_.records.GetChangedShards()) {}

  Task<> Run() {
    const Duration interval = replica_.timing.summary_interval;
    while (true) {
      // All servers publish at the same clock, so that one accept of an inode carries all of its shards.
      co_await context_.scheduler.Sleep(interval - Duration(replica_.identity.GetClock().Tick()) % interval);
      // Each attempt raises the durable clock ceiling, which would keep the store busy throughout an outage.
      if (!HasVotingPeer()) continue;
      for (TableCursor cursor(replica_.store, Table::kChangedShards, kShardBatchSize); !cursor.IsAtEnd();) {
        std::vector<Key> keys = GetKeys(co_await cursor.ReadBatch());
        std::erase_if(keys, [this](const Key& key) { return !CanPublish(key); });
        if (!keys.empty() && !co_await PublishBatch(std::move(keys))) break;
      }
    }
  }

 private:
  struct Publication {
    std::vector<Key> keys;
    PublishSummariesRequest request;
  };

  // This replica's list of a shard, at a time when the agreed list lacked some of its changes.
  struct UnconfirmedChanges {
    RecentChanges changes;
    TimePoint time;
  };

  // Both peers hold every record that this replica stored before the returned time.
  TimePoint GetReplicationTime() const {
    TimePoint time = TimePoint::max();
    for (const size_t index : replica_.identity.GetPeerIndexes()) {
      const std::optional<Duration> age = digests_.GetBacklogAge(index);
      time = std::min(time, age ? context_.scheduler.GetTime() - *age : TimePoint::min());
    }
    return time;
  }

  // A change that `agreed` lacks may still be chosen, whatever its clock, unless the peers had its record or
  // a later one when they were read. `replication_time` is from before that read.
  RecentChanges SelectErasableChanges(const Key& guard_key, const RecentChanges& own,
                                      const RecentChanges& agreed, TimePoint replication_time) {
    auto previous = unconfirmed_changes_.extract(guard_key);
    if (agreed.Includes(own)) return own;
    if (previous && previous.mapped().time < replication_time) return previous.mapped().changes;
    unconfirmed_changes_[guard_key] =
        previous ? previous.mapped() : UnconfirmedChanges{own, context_.scheduler.GetTime()};
    return {};
  }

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

  // This replica's summary may lack acknowledged changes, or have unchosen ones, so it publishes a quorum's.
  // Whichever replica changes afterwards publishes again, with a higher clock. Returns false without a
  // quorum.
  Task<bool> PublishBatch(std::vector<Key> keys) {
    const RowPins pins = co_await replica_.records.PinRows(keys, KeyAccess::kRead);
    if (!replica_.identity.IsVoting()) co_return false;
    const Clock read_clock = replica_.identity.GetClock().Tick();
    ReadShardsRequest request{keys, read_clock};
    std::vector<ShardSummary> own_shards;
    for (const Key& key : keys) {
      marks_.StartPublication(key);
      own_shards.push_back(replica_.records.LoadShard(key));
      request.fingerprints.push_back(own_shards.back().ComputeFingerprint());
    }
    const uint8_t own_mask = digests_.GetLaggingPeerMask();
    const TimePoint replication_time = GetReplicationTime();
    replica_.identity.CoverClock(read_clock);
    co_await replica_.WaitUntilDurable();
    const auto [first_peer, second_peer] = replica_.identity.GetPeerIndexes();
    const size_t own_index = replica_.identity.GetReplicaIndex();
    Call call(context_.GetPeers(), std::move(request));
    co_await call.GatherQuorum({.order = {first_peer, second_peer, own_index}, .total_count = kQuorumSize});
    if (!replica_.identity.IsVoting()) co_return false;
    call.replies[own_index] = own_shards;
    LaggingPeerMasks masks = context_.GetPeers().GetLaggingPeerMasks();
    masks[own_index] = own_mask;
    const bool is_set_current = call.CountStatus(Status::kOk) == kQuorumSize && masks == LaggingPeerMasks{};
    std::map<size_t, Publication> publications;
    std::vector<QuorumShard> shards;
    for (size_t index = 0; index < keys.size(); ++index) {
      const std::optional<QuorumShard> shard = MergeShardReplies(SelectShard(call.replies, index));
      if (!shard) co_return false;
      if (shard->is_agreed) {
        // This replica's list can lack changes whose entries it learned before their guard, and can have
        // unchosen ones that it merged in a rebuild.
        const RecentChanges& agreed = shard->summary.recent;
        replica_.records.AdoptShardChanges(
            keys[index], agreed,
            SelectErasableChanges(keys[index], own_shards[index].recent, agreed, replication_time));
      } else if (is_set_current) {
        AdoptOldChanges(keys[index], shard->summary.recent);
      }
      // A change that only this replica lists may still reach a quorum without an accept, through a rebuild.
      // A peer with an open rename may be lost before it publishes the outcome.
      if (!shard->is_agreed || !shard->summary.recent.Includes(own_shards[index].recent) ||
          shard->summary.outgoing_count != own_shards[index].outgoing_count)
        marks_.Mark(keys[index]);
      shards.push_back(*shard);
    }
    for (size_t index = 0; index < keys.size(); ++index) {
      const DirectorySummary summary = SummarizeShard(GetSlot(keys[index]), shards[index], read_clock);
      Publication& publication = publications[GetDestination(keys[index])];
      publication.request.updates.push_back(
          {GetFileId(keys[index]), summary.latest_clock, summary.latest_time, summary.shards.front()});
      publication.keys.push_back(keys[index]);
    }
    for (auto& [set_index, publication] : publications) sends_.Spawn(Send(set_index, std::move(publication)));
    co_return true;
  }

  // Three replicas with the same entries can have three different lists, which no repair of a record changes.
  void AdoptOldChanges(const Key& guard_key, RecentChanges changes) {
    std::erase_if(changes.changes, [this](const NameChange& change) {
      return replica_.identity.GetClock().GetAge(change.clock) <= replica_.timing.history_lifetime;
    });
    replica_.records.MergeShardChanges(guard_key, changes);
  }

  // The marks of a failed publication stay for a later interval.
  Task<> Send(size_t set_index, Publication publication) {
    std::set<Key>& pending = pending_keys_[set_index];
    pending.insert(publication.keys.begin(), publication.keys.end());
    ReplicaSet& set = context_.GetSession().cluster.GetSet(set_index);
    bool is_published = false;
    // All senders choose the same writer, so that the writers of an inode do not contend.
    for (const size_t replica_index : set.OrderVoters()) {
      const TimePoint deadline = context_.scheduler.GetTime() + replica_.timing.operation_timeout;
      is_published =
          (co_await CallReplica(set, replica_index, publication.request, deadline, true)).has_value();
      if (is_published) break;
      CountBranch("summary sent to another writer");
    }
    for (const Key& key : publication.keys) {
      pending.erase(key);
      if (is_published || !IsEnabled(SafetyRule::kSummaryIsRepublished)) marks_.FinishPublication(key);
    }
  }

  HealContext& context_;
  const PeerMonitor& monitor_;
  const DigestExchange& digests_;
  Replica& replica_;
  ChangedShards& marks_;
  std::map<size_t, std::set<Key>> pending_keys_;  // By destination set.
  std::map<Key, UnconfirmedChanges> unconfirmed_changes_;
  TaskScope sends_;
};

}  // namespace

Task<> PublishSummaries(HealContext& context, const PeerMonitor& monitor, const DigestExchange& digests) {
  co_await SummaryPublisher(context, monitor, digests).Run();
}

}  // namespace mendfs
