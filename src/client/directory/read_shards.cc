#include "client/directory/read_shards.h"

#include <algorithm>
#include <map>

#include "base/key_order.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/change_times.h"
#include "protocol/scan_merge.h"
#include "register/quorum_scan.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// The guard keys belong to one set.
Task<Result<std::vector<QuorumShard>>> FetchShards(Session& session, const std::vector<Key>& guard_keys) {
  ReplicaSet& set = session.cluster.GetSetOfKey(guard_keys.front());
  if (!set.HasQuorum()) {
    // The outage may have ended long ago, and no other call need have noticed that.
    for (size_t index = 0; index < kReplicaCount; ++index) set.GetChannel(index).Probe();
    co_await session.scheduler.Sleep(set.GetHedgeDelay());
  }
  Retry retry(session.cluster);
  while (set.HasQuorum()) {
    Call call(set, ReadShardsRequest{guard_keys});
    std::vector<QuorumShard> shards;
    co_await call.Gather({set.OrderVoters()}, [&] {
      shards.clear();
      for (size_t index = 0; index < guard_keys.size(); ++index) {
        if (std::optional<QuorumShard> shard = MergeShardReplies(SelectShard(call.replies, index)))
          shards.push_back(std::move(*shard));
      }
      return shards.size() == guard_keys.size() && std::ranges::all_of(shards, &QuorumShard::is_agreed);
    });
    if (shards.size() == guard_keys.size()) co_return shards;
    if (!co_await retry.BackOff()) break;
  }
  co_return set.MakeNoQuorumError();
}

// A rename into another directory commits there, and reaches this shard only when it is settled.
class OutgoingRenames {
 public:
  explicit OutgoingRenames(Session& session) : session_(session) {}

  Task<Result<>> Scan(const Key& guard_key) {
    const Key prefix = GetEntryPrefix(guard_key);
    TaskGroup reads(session_.scheduler);
    for (std::optional<Key> begin = prefix; begin;) {
      const ScanRequest request{*begin, GetPrefixEnd(prefix), kMaxBatchCount};
      CO_ASSIGN_OR_RETURN(const auto replies,
                          co_await ScanQuorum(session_.cluster.GetSetOfKey(prefix), request));
      const MergedScan merged = MergeScans(replies[0], replies[1]);
      for (const ScanRowPair& pair : merged.pairs) {
        const ScanRow& row = pair.first != nullptr ? *pair.first : *pair.second;
        CO_ASSIGN_OR_RETURN(const Value value, DecodeValue(row.key, row.record.value));
        if (!pair.IsAgreed()) {
          reads.Spawn(ReadEntry(row.key));
        } else if (value.intent && IsOutgoing(row.key, value)) {
          reads.Spawn(ReadOutcome(row.key, value.GetEntry().change_clock, *value.intent));
        }
      }
      begin = merged.next_key;
    }
    CO_RETURN_IF_ERROR(co_await reads.Join());
    is_complete_ = true;
    co_return {};
  }

  void ApplyTo(ShardSummary& summary) const {
    summary.recent.Merge(committed_);
    // A rename whose outcome could not be read is undecided too, but is not in undecided_count_.
    if (is_complete_) summary.outgoing_count = std::min(summary.outgoing_count, undecided_count_);
  }

 private:
  // Neither row need have the intent, if one replica has missed it and the other is settling it.
  Task<Result<>> ReadEntry(Key key) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                        co_await session_.reader.Read(key, {.is_optional = true}));
    const Value& value = snapshot->value;
    if (!value.intent || !IsOutgoing(key, value)) co_return {};
    co_return co_await ReadOutcome(key, value.GetEntry().change_clock, *value.intent);
  }

  Task<Result<>> ReadOutcome(Key key, Clock change_clock, Intent intent) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer commit,
                        co_await session_.reader.Read(intent.commit_key, {.is_optional = true}));
    if (const Receipt* receipt = commit->value.GetEntry().FindReceipt(intent.id)) {
      CountBranch("summary includes an unsettled rename");
      committed_.Add(MakeSourceChange(key, change_clock, *receipt));
    } else {
      ++undecided_count_;
    }
    co_return {};
  }

  Session& session_;
  RecentChanges committed_;
  int64_t undecided_count_ = 0;
  bool is_complete_ = false;
};

Task<Result<>> ReadWithOutgoingRenames(Session& session, Key guard_key) {
  OutgoingRenames renames(session);
  const Result<> result = co_await renames.Scan(guard_key);
  // Includes the renames whose receipts have been dropped meanwhile.
  const TimePoint start_time = session.scheduler.GetTime();
  CO_ASSIGN_OR_RETURN(std::vector<QuorumShard> shards, co_await FetchShards(session, {guard_key}));
  renames.ApplyTo(shards.front().summary);
  session.shard_cache.RecordShardRead(guard_key, std::move(shards.front()), start_time);
  co_return result;
}

Task<Result<>> ReadShardsOfSet(Session& session, const std::vector<Key>& guard_keys) {
  const TimePoint start_time = session.scheduler.GetTime();
  CO_ASSIGN_OR_RETURN(std::vector<QuorumShard> shards, co_await FetchShards(session, guard_keys));
  TaskGroup reads(session.scheduler);
  for (size_t index = 0; index < shards.size(); ++index) {
    if (shards[index].summary.outgoing_count > 0) {
      reads.Spawn(ReadWithOutgoingRenames(session, guard_keys[index]));
    } else {
      session.shard_cache.RecordShardRead(guard_keys[index], std::move(shards[index]), start_time);
    }
  }
  co_return co_await reads.Join();
}

}  // namespace

Task<Result<QuorumShard>> ReadShard(Session& session, const Key& guard_key) {
  ReplicaSet& set = session.cluster.GetSetOfKey(guard_key);
  Retry retry(session.cluster);
  do {
    CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
    const TimePoint start_time = session.scheduler.GetTime();
    const Result<std::vector<QuorumShard>> shards = co_await FetchShards(session, {guard_key});
    if (!shards) continue;
    const QuorumShard& shard = shards->front();
    // The result lacks unsettled renames, which an earlier read may have included.
    session.shard_cache.RecordShardRead(guard_key, shard,
                                        shard.summary.outgoing_count > 0 ? TimePoint::min() : start_time);
    co_return shard;
  } while (co_await retry.BackOff());
  co_return set.MakeNoQuorumError();
}

Task<bool> ReadAvailableShards(Session& session, FileId directory_id) {
  const TimePoint start_time = session.scheduler.GetTime();
  std::map<size_t, std::vector<Key>> keys_by_set;
  for (Key& key : MakeGuardKeys(directory_id))
    keys_by_set[session.cluster.map.GetSetIndex(GetSlot(key))].push_back(std::move(key));
  TaskGroup reads(session.scheduler);
  for (const auto& [set_index, keys] : keys_by_set) reads.Spawn(ReadShardsOfSet(session, keys));
  const bool is_complete = (co_await reads.Join()).has_value();
  session.shard_cache.RecordDirectoryRead(directory_id, {start_time, is_complete});
  co_return is_complete;
}

Task<Result<>> ReadAllShards(Session& session, FileId directory_id) {
  Retry retry(session.cluster);
  do {
    for (const Key& guard_key : MakeGuardKeys(directory_id))
      CO_RETURN_IF_ERROR(co_await session.cluster.GetSetOfKey(guard_key).WaitForQuorum());
    if (co_await ReadAvailableShards(session, directory_id)) co_return {};
  } while (co_await retry.BackOff());
  co_return MakeError(EROFS, "a shard of directory {:x} has no quorum", directory_id);
}

}  // namespace mendfs
