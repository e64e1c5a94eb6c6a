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
#include "rpc/redirects.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// At least two lists of the result have an element for each key. Fails with kIsRedirected unless `set` serves
// all of them.
Task<Result<ShardLists>> FetchShards(Session& session, ReplicaSet& set, ReadShardsRequest request,
                                     size_t attempt_index = 0) {
  if (!set.HasQuorum()) {
    // The outage may have ended long ago, and no other call need have noticed that.
    for (size_t index = 0; index < kReplicaCount; ++index) set.GetChannel(index).Probe();
    co_await session.scheduler.Sleep(set.GetHedgeDelay());
  }
  Retry retry(session.cluster);
  while (set.HasQuorum()) {
    Call call(set, request);
    const auto is_complete = [&](const auto& list) { return list && list->size() == request.keys.size(); };
    const auto has_quorum = [&] {
      return std::cmp_greater_equal(std::ranges::count_if(call.replies, is_complete), kQuorumSize);
    };
    // The first two voters get each accept first, so they usually agree.
    const GatherPlan plan{attempt_index == 0 ? set.OrderVoters() : set.OrderReplicas(attempt_index)};
    if (co_await call.Gather(plan, has_quorum)) co_return std::move(call.replies);
    if (call.IsWrongSet()) co_return MakeRedirectError(set, request.keys.front());
    if (call.GetParkedCount() > 0 || !co_await retry.BackOff()) break;
  }
  co_return set.MakeNoQuorumError();
}

Task<Result<ShardReplies>> FetchShard(Session& session, const Key& guard_key, bool is_observation,
                                      size_t attempt_index = 0) {
  CO_ASSIGN_OR_RETURN(const ShardLists lists,
                      co_await FollowRedirects(session.cluster, GetSlot(guard_key), [&](ReplicaSet& set) {
                        return FetchShards(session, set, {{guard_key}, is_observation}, attempt_index);
                      }));
  co_return SelectShard(lists, 0);
}

Task<Result<>> RecordLatestStamp(Session& session, Key guard_key, ShardReplies replies, Clock known_clock) {
  Retry retry(session.cluster);
  for (size_t attempt_index = 1;; ++attempt_index) {
    const Result<ShardStamp> stamp =
        co_await FindLatestStamp(session, guard_key, std::move(replies), known_clock, {.is_optional = true});
    if (stamp) session.shard_cache.RecordStamp(GetFileId(guard_key), *stamp);
    if (!HasErrorCode(stamp, EAGAIN) || !co_await retry.BackOff())
      co_return stamp.map([](const ShardStamp&) {});
    CO_ASSIGN_OR_RETURN(replies,
                        co_await FetchShard(session, guard_key, /*is_observation=*/true, attempt_index));
  }
}

Task<Result<>> RecordIfCommitted(Session& session, Key source_key, Value value) {
  if (!value.intent || !IsOutgoing(source_key, value)) co_return {};
  CO_ASSIGN_OR_RETURN(const SnapshotPointer commit,
                      co_await session.reader.Read(value.intent->commit_key, {.is_optional = true}));
  if (const Receipt* receipt = commit->value.GetEntry().FindReceipt(value.intent->id)) {
    CountBranch("summary includes an unsettled rename");
    session.shard_cache.RecordStamp(GetFileId(source_key),
                                    MakeSourceStamp(source_key, value.GetEntry().change_clock, *receipt));
  }
  co_return {};
}

// Neither row need have the intent, if one replica has missed it and the other is settling it.
Task<Result<>> ReadDisputedSource(Session& session, Key key) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await session.reader.Read(key, {.is_optional = true}));
  co_return co_await RecordIfCommitted(session, key, snapshot->value);
}

// A rename into another directory commits there, and reaches this shard only when it is settled.
Task<Result<>> RecordOutgoingRenames(Session& session, const Key& guard_key) {
  const Key prefix = GetEntryPrefix(guard_key);
  TaskGroup reads(session.scheduler);
  for (std::optional<Key> begin = prefix; begin;) {
    const ScanRequest request{*begin, GetPrefixEnd(prefix), kMaxBatchCount};
    CO_ASSIGN_OR_RETURN(const auto replies, co_await ScanSlot(session.cluster, request));
    const MergedScan merged = MergeScans(replies[0], replies[1]);
    for (const ScanRowPair& pair : merged.pairs) {
      const ScanRow& row = pair.first != nullptr ? *pair.first : *pair.second;
      CO_ASSIGN_OR_RETURN(Value value, DecodeValue(row.key, row.record.value));
      if (!pair.IsAgreed() && pair.first != nullptr && pair.second != nullptr) {
        reads.Spawn(ReadDisputedSource(session, row.key));
      } else if (IsOutgoing(row.key, value)) {
        reads.Spawn(pair.IsAgreed() ? RecordIfCommitted(session, row.key, std::move(value))
                                    : ReadDisputedSource(session, row.key));
      }
    }
    begin = merged.next_key;
  }
  co_return co_await reads.Join();
}

Task<Result<>> RecordShard(Session& session, Key guard_key, ShardReplies replies, Clock known_clock) {
  Result<> renames;
  if (std::ranges::any_of(replies, &ShardSummary::outgoing_count)) {
    renames = co_await RecordOutgoingRenames(session, guard_key);
    // Includes the renames whose receipts have been dropped meanwhile.
    CO_ASSIGN_OR_RETURN(replies, co_await FetchShard(session, guard_key, /*is_observation=*/true));
  }
  CO_RETURN_IF_ERROR(co_await RecordLatestStamp(session, guard_key, std::move(replies), known_clock));
  co_return renames;
}

Task<Result<>> ReadMovedShard(Session& session, Key guard_key, Clock known_clock) {
  CO_ASSIGN_OR_RETURN(ShardReplies replies, co_await FetchShard(session, guard_key, /*is_observation=*/true));
  co_return co_await RecordShard(session, guard_key, std::move(replies), known_clock);
}

Task<Result<>> ReadShardsOfSet(Session& session, ReplicaSet& set, const std::vector<Key>& guard_keys,
                               const DirectorySummary& known) {
  const Result<ShardLists> lists = co_await FetchShards(session, set, {guard_keys, /*is_observation=*/true});
  // One slot that has moved or is closed fails the whole request.
  const auto is_closed = [&](const Key& key) { return !session.cluster.IsKeyAvailable(key); };
  if (!lists && lists.error().code != kIsRedirected &&
      (!set.HasQuorum() || std::ranges::none_of(guard_keys, is_closed)))
    co_return tl::unexpected(lists.error());
  TaskGroup reads(session.scheduler);
  for (size_t index = 0; index < guard_keys.size(); ++index) {
    const Clock known_clock = FindShardState(known.shards, GetSlot(guard_keys[index])).clock;
    reads.Spawn(lists ? RecordShard(session, guard_keys[index], SelectShard(*lists, index), known_clock)
                      : ReadMovedShard(session, guard_keys[index], known_clock));
  }
  co_return co_await reads.Join();
}

// The stamps that the session shows without any request.
DirectorySummary GetKnownSummary(Session& session, FileId directory_id) {
  const SnapshotPointer leased = session.reader.FindLeasedValue(MakeInodeKey(directory_id));
  const Inode* inode = leased != nullptr ? leased->value.FindInode() : nullptr;
  DirectorySummary summary = inode != nullptr && inode->summary ? *inode->summary : DirectorySummary{};
  session.shard_cache.MergeInto(directory_id, summary);
  return summary;
}

}  // namespace

Task<Result<ShardReplies>> ReadShard(Session& session, const Key& guard_key) {
  Retry retry(session.cluster);
  do {
    CO_RETURN_IF_ERROR(co_await session.cluster.WaitForQuorum(guard_key));
    if (Result<ShardReplies> replies = co_await FetchShard(session, guard_key, /*is_observation=*/false))
      co_return replies;
  } while (co_await retry.BackOff());
  co_return session.cluster.GetSetOfKey(guard_key).MakeNoQuorumError();
}

Task<bool> ReadAvailableShards(Session& session, FileId directory_id) {
  return ReadAvailableShards(session, directory_id, MakeGuardKeys(directory_id));
}

Task<bool> ReadAvailableShards(Session& session, FileId directory_id, std::vector<Key> guard_keys) {
  const TimePoint start_time = session.scheduler.GetTime();
  const DirectorySummary known = GetKnownSummary(session, directory_id);
  const std::vector<ShardStamp> cached_stamps = session.shard_cache.ListStamps(directory_id);
  std::map<size_t, std::vector<Key>> keys_by_set;
  for (const Key& key : guard_keys) keys_by_set[session.cluster.GetSetIndexOfKey(key)].push_back(key);
  TaskGroup reads(session.scheduler);
  for (const auto& [set_index, keys] : keys_by_set)
    reads.Spawn(ReadShardsOfSet(session, session.cluster.GetSet(set_index), keys, known));
  const bool is_complete = (co_await reads.Join()).has_value();
  // The reads skip the stamps in `known`, and the cache may have evicted the directory since `start_time`.
  for (const ShardStamp& stamp : cached_stamps) session.shard_cache.RecordStamp(directory_id, stamp);
  for (const Key& key : guard_keys) session.shard_cache.RecordReadTime(key, start_time);
  co_return is_complete;
}

Task<Result<>> ReadAllShards(Session& session, FileId directory_id) {
  Retry retry(session.cluster);
  do {
    for (const Key& guard_key : MakeGuardKeys(directory_id))
      CO_RETURN_IF_ERROR(co_await session.cluster.WaitForQuorum(guard_key));
    if (co_await ReadAvailableShards(session, directory_id)) co_return {};
  } while (co_await retry.BackOff());
  co_return MakeError(EROFS, "a shard of directory {:x} has no quorum", directory_id);
}

}  // namespace mendfs
