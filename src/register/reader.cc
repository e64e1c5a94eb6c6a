#include "register/reader.h"

#include <algorithm>
#include <map>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "register/read_rule.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// A reader that took a ballot at the first disagreement would starve the writers of a hot key.
constexpr size_t kPollCountBeforeRepair = 4;
// Above the number of lookups that the kernel makes for one name while a frame is published.
constexpr uint16_t kBusyRepeatCount = 7;
constexpr size_t kMaxLeasedValueCount = 16384;
// A leased value is remembered for this many lease durations.
constexpr int kRetainedLeaseCount = 4;
// The client ends a lease early by 1/kLeaseMarginDivisor, which bounds the tolerated clock rate error.
constexpr int kLeaseMarginDivisor = 20;

// Returns zero unless two replicas granted a lease on exactly `version`.
Duration GetLeaseDuration(const ReadReplies& replies, const Version& version) {
  std::array<int64_t, kReplicaCount> durations{};
  std::ranges::transform(replies, durations.begin(), [&](const std::optional<ReadReply>& reply) {
    return reply && reply->record.version == version ? reply->lease_nanoseconds : 0;
  });
  std::ranges::sort(durations);
  const Duration duration(durations[kReplicaCount - kQuorumSize]);
  return duration - duration / kLeaseMarginDivisor;
}

// Every acknowledged change of the shard is in the summary of one of two replicas.
ShardSummary MergeShardSummaries(const ReadReplies& replies) {
  const auto get_rank = [](const ShardSummary& shard) {
    return std::pair(shard.change_time, shard.subdirectory_count);
  };
  ShardSummary merged;
  for (const auto& reply : replies) {
    if (reply) merged = std::ranges::max(merged, reply->shard, {}, get_rank);
  }
  return merged;
}

}  // namespace

Reader::Reader(ClusterClient& cluster, Proposer& proposer) : cluster_(cluster), proposer_(proposer) {
  cluster_.handle_recall = [this](const Key& key) { return HandleRecall(key); };
  proposer_.prepare_accept = [this](const Key& key) { ReleaseLease(key); };
}

TimePoint Reader::HandleRecall(const Key& key) {
  CountBranch("lease recalled");
  leased_values_.Erase(key);
  Bucket& bucket = GetBucket(HashBytes(key));
  ++bucket.recall_count;
  bucket.repeat_count = 0;
  return handle_recall ? handle_recall(key) : TimePoint::min();
}

void Reader::ReleaseLease(const Key& key) {
  if (leased_values_.Find(key) == nullptr) return;
  CountBranch("lease released before an own change");
  for (size_t index = 0; index < kReplicaCount; ++index)
    cluster_.GetSetOfKey(key).StartLeaseRelease(index, key);
}

SnapshotPointer Reader::FindLeasedValue(const Key& key) {
  const TimePoint now = cluster_.scheduler.GetTime();
  leased_values_.Evict(now, kRetainedLeaseCount * cluster_.timing.lease_duration, kMaxLeasedValueCount,
                       kEvictionsPerUse, [](std::string_view, const LeasedValue&) { return true; });
  const LeasedValue* value = leased_values_.Find(key);
  return value != nullptr && now < value->snapshot->lease_expiry ? value->snapshot : nullptr;
}

LeaseCondition Reader::ChooseLeaseCondition(uint64_t key_hash, bool expects_reuse) {
  Bucket& bucket = GetBucket(key_hash);
  const auto short_hash = static_cast<uint16_t>(key_hash >> 32U);
  const bool is_repeated = std::exchange(bucket.last_read_hash, short_hash) == short_hash;
  bucket.repeat_count = is_repeated ? std::min<uint16_t>(bucket.repeat_count + 1, kBusyRepeatCount) : 0;
  if (bucket.repeat_count == kBusyRepeatCount) return LeaseCondition::kIfIdle;
  return is_repeated || expects_reuse ? LeaseCondition::kIfStable : LeaseCondition::kIfDirectory;
}

ReadRequest Reader::MakeRequest(const Key& key, uint64_t key_hash, ReadOptions options) {
  ReadRequest request{.key = key};
  if (options.is_cacheable)
    request.lease_condition = ChooseLeaseCondition(key_hash, options.expects_reuse || options.renews_lease);
  if (options.prepares_if_unused) {
    request.ballot = proposer_.MakeBallot(key);
    request.is_promise_optional = true;
  }
  return request;
}

Task<Result<SnapshotPointer>> Reader::Read(const Key& key, ReadOptions options) {
  if (SnapshotPointer snapshot =
          options.is_cacheable && !options.renews_lease ? FindLeasedValue(key) : nullptr)
    co_return snapshot;
  const bool has_expired =
      options.is_cacheable && !options.renews_lease && leased_values_.Find(key) != nullptr;
  co_return co_await (has_expired ? RenewLease(key, options) : ReadReplicas(key, options));
}

// Without this, the reads of the root would grow with the concurrency of every client and with the latency
// that they cause. See journal/scale.md.
Task<Result<SnapshotPointer>> Reader::RenewLease(const Key& key, ReadOptions options) {
  std::weak_ptr<Renewal>& current_renewal = leased_values_.Find(key)->renewal;
  if (!current_renewal.expired()) {
    CountBranch("read waited for the renewal of a lease");
    Signal& finished = current_renewal.lock()->finished;
    co_await finished.Wait(cluster_.scheduler.GetTime() + cluster_.timing.lease_duration);
    if (SnapshotPointer snapshot = FindLeasedValue(key)) co_return snapshot;
    co_return co_await ReadReplicas(key, options);
  }
  const std::shared_ptr<Renewal> renewal(new Renewal{Signal(cluster_.scheduler)});
  current_renewal = renewal;
  Result<SnapshotPointer> snapshot = co_await ReadReplicas(key, options);
  const bool is_lease_refused = snapshot && (*snapshot)->lease_expiry == TimePoint::min();
  if (is_lease_refused && FindLeasedValue(key) == nullptr) leased_values_.Erase(key);
  co_return snapshot;
}

Task<Result<SnapshotPointer>> Reader::ReadReplicas(const Key& key, ReadOptions options) {
  ReplicaSet& set = cluster_.GetSetOfKey(key);
  const uint64_t key_hash = HashBytes(key);
  ReadRule rule;
  Epoch rule_epoch = set.GetEpoch();
  Retry retry(cluster_);
  do {
    if (options.is_optional && !set.HasQuorum()) break;
    CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
    if (std::exchange(rule_epoch, set.GetEpoch()) != set.GetEpoch()) rule = {};
    const TimePoint start_time = cluster_.scheduler.GetTime();
    const uint32_t recall_count = GetBucket(key_hash).recall_count;
    const ReadRequest request = MakeRequest(key, key_hash, options);
    Call call(set, request);
    const ReadReply* result = nullptr;
    // The third voter lags on keys that are being written. Other reads spread over all three replicas.
    const bool is_being_written = request.ballot || proposer_.HasRecentlyUsed(key);
    co_await call.Gather(
        {is_being_written ? set.OrderVoters() : set.OrderReplicas(key_hash + proposer_.GetId())}, [&] {
          result = rule.FindResult(call.replies);
          return result != nullptr;
        });
    if (result == nullptr) {
      if (call.CountStatus(Status::kOk) >= kQuorumSize) rule.FinishPoll(std::move(call.replies));
      if (rule.GetPollCount() == kPollCountBeforeRepair) co_return co_await ReadByRepair(key);
      continue;
    }
    CO_ASSIGN_OR_RETURN(Value value, DecodeReplyValue(key, *result, result->horizon));
    auto snapshot = std::make_shared<Snapshot>(result->record.version, std::move(value),
                                               MergeShardSummaries(call.replies));
    const Duration lease_duration = GetLeaseDuration(call.replies, snapshot->version);
    if (lease_duration > Duration::zero() && GetBucket(key_hash).recall_count == recall_count) {
      snapshot->lease_expiry = start_time + lease_duration;
      leased_values_.Touch(key, cluster_.scheduler.GetTime()).snapshot = snapshot;
    }
    if (request.ballot) proposer_.AdoptPromises(key, *request.ballot, call.replies);
    co_return snapshot;
  } while (co_await retry.BackOff());
  co_return set.MakeNoQuorumError();
}

Task<Result<SnapshotPointer>> Reader::ReadByRepair(const Key& key) {
  CountBranch("read repairs");
  auto snapshot = std::make_shared<Snapshot>();
  CO_RETURN_IF_ERROR(co_await proposer_.Update(
      key,
      [&](Proposal& proposal) -> Result<> {
        *snapshot = {proposal.GetBaseVersion(), proposal.GetValue()};
        return {};
      },
      UpdateMode::kAlone));
  co_return snapshot;
}

Task<> Reader::ReleaseLeases() {
  std::map<size_t, std::vector<Key>> keys_by_set;
  leased_values_.Evict(cluster_.scheduler.GetTime(), {}, 0, SIZE_MAX,
                       [&](std::string_view key, const LeasedValue&) {
                         keys_by_set[cluster_.map.GetSetIndex(GetSlot(key))].emplace_back(key);
                         return true;
                       });
  for (Bucket& bucket : buckets_) ++bucket.recall_count;
  TaskGroup calls(cluster_.scheduler);
  const auto release = [&](ReplicaSet& set, size_t replica_index, const std::vector<Key>& keys) -> Task<> {
    // A lease that is not released just expires.
    std::ignore = co_await CallReplica(set, replica_index, ReleaseLeasesRequest{keys}, kNoDeadline, true);
  };
  for (const auto& [set_index, keys] : keys_by_set) {
    ReplicaSet& set = cluster_.GetSet(set_index);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (set.GetChannel(index).IsConnected()) calls.Spawn(release(set, index, keys));
    }
  }
  co_await calls.WaitForAll();
}

}  // namespace mendfs
