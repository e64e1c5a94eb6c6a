#include "register/reader.h"

#include <algorithm>
#include <map>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "register/read_rule.h"
#include "rpc/call.h"
#include "rpc/redirects.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// A reader that took a ballot at the first disagreement would starve the writers of a hot key.
constexpr size_t kPollCountBeforeRepair = 4;
// Above the number of lookups that the kernel makes for one name while a frame is published.
constexpr uint16_t kBusyRepeatCount = 7;

// Every acknowledged change of the shard is in the summary of one of two replicas.
ShardSummary MergeShardSummaries(const ReadReplies& replies) {
  ShardSummary merged;
  for (const auto& reply : replies) {
    if (!reply) continue;
    merged.recent.Merge(reply->shard.recent);
    merged.outgoing_count = std::max(merged.outgoing_count, reply->shard.outgoing_count);
  }
  return merged;
}

void CollectUnlinkCommitKeys(const ReadReplies& replies, std::vector<Key>& keys) {
  for (const auto& reply : replies) {
    if (!reply) continue;
    for (const Key& key : reply->unlink_commit_keys) {
      if (std::ranges::count(keys, key) == 0) keys.push_back(key);
    }
  }
}

// Versions are comparable only within one epoch of one set, and between two moves of the slot.
class PollScope {
 public:
  PollScope(ClusterClient& cluster, const Key& key, const SetBinding& binding)
      : cluster_(cluster), key_(key), binding_(binding) {}

  bool HasSlotMoved() const { return !binding_.set_index && GetMoveId() != move_id_; }

  // Returns true if a new scope has begun.
  bool Update() {
    if (HasSlotMoved()) CountBranch("read redirected");
    const bool has_changed = GetEpoch() != epoch_ || GetMoveId() != move_id_;
    epoch_ = GetEpoch();
    move_id_ = GetMoveId();
    return has_changed;
  }

 private:
  Epoch GetEpoch() const { return cluster_.GetSetOfKey(key_, binding_).GetEpoch(); }
  MoveId GetMoveId() const { return cluster_.GetSlotMap().GetLocation(GetSlot(key_)).move_id; }

  ClusterClient& cluster_;
  const Key& key_;
  const SetBinding& binding_;
  Epoch epoch_ = GetEpoch();
  MoveId move_id_ = GetMoveId();
};

}  // namespace

Reader::Reader(ClusterClient& cluster, Proposer& proposer)
    : cluster_(cluster), proposer_(proposer), leases_(cluster) {
  // The recalls of `cluster` belong to the reader that follows the slot map.
  if (proposer.GetBinding().set_index) {
    DisableLeases();
    return;
  }
  cluster_.handle_recall = [this](const Key& key) { return HandleRecall(key); };
  proposer_.prepare_accept = [this](const Key& key) { ReleaseLease(key); };
}

TimePoint Reader::HandleRecall(const Key& key) {
  CountBranch("lease recalled");
  leases_.Erase(key);
  proposer_.write_leases.HandleRecall(key);
  Bucket& bucket = GetBucket(HashBytes(key));
  bucket.recall_number = ++recall_count_;
  bucket.repeat_count = 0;
  return handle_recall ? handle_recall(key) : TimePoint::min();
}

void Reader::ReleaseLease(const Key& key) {
  if (leases_.Find(key) == nullptr) return;
  CountBranch("lease released before an own change");
  SendReleases(key);
}

void Reader::ReleaseWriteLease(const Key& key) {
  if (proposer_.write_leases.FindValue(key) != nullptr) SendReleases(key);
}

void Reader::SendReleases(const Key& key) {
  for (size_t index = 0; index < kReplicaCount; ++index)
    cluster_.GetSetOfKey(key).StartLeaseRelease(index, key);
}

SnapshotPointer Reader::FindLeasedValue(const Key& key) {
  return leases_.FindValueAt(key, cluster_.scheduler.GetTime());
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
  ReadRequest request{.key = key, .shown_stamp_clock = cluster_.shown_stamp_clock};
  request.reads_linked_inode = options.linked_inode != nullptr;
  if (options.is_cacheable)
    request.lease_condition = ChooseLeaseCondition(key_hash, options.expects_reuse || options.renews_lease);
  if (options.prepares_if_unused) {
    request.ballot = proposer_.MakeBallot(key);
    request.is_promise_optional = true;
  }
  return request;
}

Task<Result<SnapshotPointer>> Reader::Read(const Key& key, ReadOptions options) {
  options.is_cacheable &= uses_leases_;
  if (!options.is_cacheable) co_return co_await ReadReplicas(key, options);
  if (SnapshotPointer written = proposer_.write_leases.FindValue(key);
      written != nullptr && !options.renews_lease) {
    CountBranch("read under a write lease");
    co_return written;
  }
  const TimePoint now = cluster_.scheduler.GetTime();
  const LeaseCache::Item* item = leases_.Use(key, now);
  if (item == nullptr) co_return co_await ReadReplicas(key, options);
  if (options.renews_lease || now >= item->snapshot->lease_expiry)
    co_return co_await RenewLease(key, options);
  SnapshotPointer snapshot = item->snapshot;
  if (leases_.IsRenewalDue(*item, now)) background_renewals_.Spawn(RenewInBackground(key));
  co_return snapshot;
}

Task<> Reader::RenewInBackground(Key key) {
  CountBranch("lease renewed before its expiry");
  std::ignore = co_await RenewLease(key, {.is_cacheable = true, .is_optional = true});
}

// However slow a set is, a key has one new renewal per lease duration. See journal/scale.md.
Task<Result<SnapshotPointer>> Reader::RenewLease(const Key& key, ReadOptions options) {
  const TimePoint start_time = cluster_.scheduler.GetTime();
  if (LeaseCache::Renewal* renewal = leases_.FindRenewal(key, start_time)) {
    CountBranch("read waited for the renewal of a lease");
    co_await renewal->finished.Wait(start_time +
                                    cluster_.peak_delay.ExtendTimeout(cluster_.timing.round_timeout));
    // The lease may have expired by now. It suffices that the value was current during this read.
    if (SnapshotPointer snapshot = leases_.FindValueAt(key, start_time)) co_return snapshot;
    co_return co_await ReadReplicas(key, options);
  }
  // The keys of a path are in different sets. A walk would otherwise wait for a round trip for each of them.
  std::vector<Key> path_keys;
  if (!options.is_optional && !options.renews_lease) path_keys = leases_.UsePath(key, start_time);
  const std::shared_ptr<LeaseCache::Renewal> renewal = leases_.StartRenewal(key, start_time);
  for (Key& path_key : path_keys) {
    const LeaseCache::Item* item = leases_.Find(path_key);
    if (item != nullptr && leases_.IsRenewalDue(*item, start_time))
      background_renewals_.Spawn(RenewInBackground(std::move(path_key)));
  }
  Result<SnapshotPointer> snapshot = co_await ReadReplicas(key, options, renewal->other_leases);
  const bool is_lease_refused = snapshot && (*snapshot)->lease_expiry == TimePoint::min();
  if (is_lease_refused && FindLeasedValue(key) == nullptr) leases_.Erase(key);
  co_return snapshot;
}

Task<Result<SnapshotPointer>> Reader::ReadReplicas(const Key& key, ReadOptions options,
                                                   std::span<const LeaseCache::Lease> other_leases) {
  const SetBinding& binding = proposer_.GetBinding();
  const uint64_t key_hash = HashBytes(key);
  ReadRule rule;
  PollScope scope(cluster_, key, binding);
  std::vector<Key> unlink_commit_keys;
  std::vector<uint32_t> unpublished_set_indexes;
  Retry retry(cluster_);
  do {
    if (!cluster_.IsKeyAvailable(key, binding)) {
      if (options.is_optional) break;
      CO_RETURN_IF_ERROR(co_await cluster_.WaitForQuorum(key, binding));
    }
    if (scope.HasSlotMoved()) other_leases = {};
    if (scope.Update()) rule = {};
    ReplicaSet& set = proposer_.GetSet(key);
    const TimePoint start_time = cluster_.scheduler.GetTime();
    const uint64_t recall_count = recall_count_;
    ReadRequest request = MakeRequest(key, key_hash, options);
    for (const auto& lease : other_leases) request.renewals.push_back({lease.key, lease.snapshot->version});
    Call call(set, request, binding.flags);
    const ReadReply* result = nullptr;
    // The third voter lags on keys that are being written. Other reads spread over all three replicas.
    const bool is_being_written = request.ballot || proposer_.HasRecentlyUsed(key);
    GatherPlan plan{is_being_written ? set.OrderVoters() : set.OrderReplicas(key_hash + proposer_.GetId())};
    // Two replicas usually disagree for one accept only, so another poll is faster than a slow third one.
    plan.limits_wait_for_third = rule.GetPollCount() + 1 < kPollCountBeforeRepair;
    co_await call.Gather(plan, [&] {
      result = rule.FindResult(call.replies, call.GetRecoveryCounts());
      return result != nullptr;
    });
    leases_.Extend(other_leases, call.replies, start_time);
    CollectUnlinkCommitKeys(call.replies, unlink_commit_keys);
    // The result may have been the current value at an earlier poll.
    for (const uint32_t index :
         MergeUnpublishedSets(cluster_, call.replies, start_time, [&](const ReadReply& reply) {
           return result != nullptr && reply.record.version == result->record.version;
         }))
      unpublished_set_indexes.push_back(index);
    if (result == nullptr && call.IsWrongSet()) {
      if (binding.set_index) co_return MakeRedirectError(set, key);
      other_leases = {};  // The refused slot may be one of theirs.
      continue;
    }
    if (result == nullptr) {
      if (call.CountStatus(Status::kOk) >= kQuorumSize)
        rule.FinishPoll(std::move(call.replies), call.GetRecoveryCounts());
      if (rule.GetPollCount() < kPollCountBeforeRepair) continue;
      if (options.only_polls) co_return MakeError(EAGAIN);
      CO_ASSIGN_OR_RETURN(const SnapshotPointer repaired, co_await RepairAndPoll(key));
      auto snapshot = std::make_shared<Snapshot>(*repaired);
      snapshot->unlink_commit_keys = std::move(unlink_commit_keys);
      snapshot->unpublished_set_indexes = std::move(unpublished_set_indexes);
      co_return snapshot;
    }
    CO_ASSIGN_OR_RETURN(Value value, DecodeReplyValue(key, *result, result->horizon));
    auto snapshot = std::make_shared<Snapshot>(result->record.version, std::move(value),
                                               MergeShardSummaries(call.replies));
    snapshot->unlink_commit_keys = std::move(unlink_commit_keys);
    snapshot->unpublished_set_indexes = std::move(unpublished_set_indexes);
    if (GetBucket(key_hash).recall_number <= recall_count)
      leases_.Add(key, snapshot, call.replies, start_time);
    if (options.linked_inode != nullptr)
      *options.linked_inode = FindLinkedInode(*snapshot, call.replies, start_time, recall_count);
    if (request.ballot && !scope.HasSlotMoved()) proposer_.AdoptPromises(key, *request.ballot, call.replies);
    co_return snapshot;
  } while (scope.HasSlotMoved() || co_await retry.BackOff());
  co_return proposer_.GetSet(key).GetProber().MakeOutageError(GetSlot(key));
}

// Each replica has read both keys at one instant. A change of either key that has completed before the other
// version was written is on one of any two replicas, so the two values were current at the same time.
SnapshotPointer Reader::FindLinkedInode(const Snapshot& entry, const ReadReplies& replies,
                                        TimePoint start_time, uint64_t recall_count) {
  const std::optional<Link>& link = entry.value.GetEntry().link;
  if (!link) return nullptr;
  ReadReplies inode_replies;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<ReadReply>& reply = replies[index];
    if (reply && reply->record.version == entry.version && reply->linked_inode) {
      inode_replies[index] = {.record = reply->linked_inode->record,
                              .lease_nanoseconds = reply->linked_inode->lease_nanoseconds};
    }
  }
  const Key key = MakeInodeKey(link->file_id);
  for (const std::optional<ReadReply>& candidate : inode_replies) {
    if (!candidate) continue;
    const auto is_equal = [&](const std::optional<ReadReply>& other) {
      return other && other->record.version == candidate->record.version;
    };
    if (std::cmp_less(std::ranges::count_if(inode_replies, is_equal), kQuorumSize) &&
        IsEnabled(SafetyRule::kLinkedInodeNeedsAgreement))
      continue;
    Result<Value> value = DecodeValue(key, candidate->record.value);
    if (!value || value->FindInode() == nullptr) return nullptr;
    CountBranch("lookup brings the inode");
    auto snapshot = std::make_shared<Snapshot>(candidate->record.version, std::move(*value));
    if (GetBucket(HashBytes(key)).recall_number <= recall_count)
      leases_.Add(key, snapshot, inode_replies, start_time);
    return snapshot;
  }
  return nullptr;
}

// On a hot key the repair queues behind all writers, although the first of them ends the disagreement. See
// journal/rename-race.md.
Task<Result<SnapshotPointer>> Reader::RepairAndPoll(const Key& key) {
  std::optional<Result<SnapshotPointer>> result;
  Signal finished(cluster_.scheduler);
  const auto finish = [&](Result<SnapshotPointer> snapshot) {
    if (!result) result = std::move(snapshot);
    finished.NotifyAll();
  };
  const auto repair = [&]() -> Task<> { finish(co_await ReadByRepair(key)); };
  const auto poll = [&]() -> Task<> {
    while (!result) {
      co_await cluster_.scheduler.Sleep(cluster_.timing.hedge_delay);
      Result<SnapshotPointer> snapshot = co_await ReadReplicas(key, {.only_polls = true});
      if (!snapshot) continue;
      CountBranch("poll overtakes a repair");
      finish(std::move(snapshot));
    }
  };
  TaskScope tasks;
  tasks.Spawn(repair());
  tasks.Spawn(poll());
  if (!result) co_await finished.Wait();
  co_return std::move(*result);
}

Task<Result<SnapshotPointer>> Reader::ReadByRepair(const Key& key) {
  CountBranch("read repairs");
  // The second voter would grant an unqueued prepare. If the third is down, that preempts the lock's holder.
  proposer_.MarkContended(key);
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
  background_renewals_.CancelAll();
  for (Key& key : leases_.TakeKeys()) keys_by_set[cluster_.GetSetIndexOfKey(key)].push_back(std::move(key));
  ++recall_count_;
  for (Bucket& bucket : buckets_) bucket.recall_number = recall_count_;
  TaskGroup calls(cluster_.scheduler);
  const auto release = [&](ReplicaSet& set, size_t replica_index, const std::vector<Key>& keys) -> Task<> {
    // A lease that is not released just expires.
    std::ignore = co_await CallReplica(
        set, replica_index, ReleaseLeasesRequest{keys, cluster_.shown_stamp_clock}, kNoDeadline, true);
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
