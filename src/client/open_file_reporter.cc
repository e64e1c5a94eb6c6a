#include "client/open_file_reporter.h"

#include <algorithm>
#include <functional>

#include "rpc/call.h"

namespace mendfs {
namespace {

// A replica gets one request per hedge delay, after a burst of this many, and 8 MB of file ids a second.
// A report that a call waits for is exempt.
constexpr int kMaxBurstCount = 8;
constexpr Duration kDelayPerFile = 1us;
constexpr int kRetriesPerOrphanLifetime = 20;

// Returns false if the slot map lacks some of them, because the layout lacks their sets.
bool MergeMovedSlots(ClusterClient& cluster, const std::vector<SlotLocation>& locations) {
  for (const SlotLocation& location : locations) cluster.MergeSlotLocation(location);
  return locations.empty() || !cluster.LacksSets();
}

}  // namespace

OpenFileReporter::OpenFileReporter(ReplicaSet& set, ClientId client_id)
    : set_(set), scheduler_(set.GetCluster().scheduler), client_id_(client_id) {
  for (size_t index = 0; index < kReplicaCount; ++index) tasks_.Spawn(ReportToReplica(index));
}

std::optional<uint8_t> OpenFileReporter::FindBucket(FileId file_id) const {
  if (!Contains(file_id)) return std::nullopt;
  return SearchBuckets(file_id, [&](uint8_t index) { return buckets_[index].file_ids.contains(file_id); });
}

void OpenFileReporter::Insert(FileId file_id) {
  if (FindBucket(file_id)) return;
  // The replicas refuse a whole report that has an oversized bucket, and a user can predict the hash.
  const std::optional<uint8_t> index = SearchBuckets(
      file_id, [this](uint8_t each) { return buckets_[each].file_ids.size() < kMaxBucketFileCount; });
  if (!index) return;
  buckets_[*index].file_ids.insert(file_id);
  MarkChanged(buckets_[*index]);
  insertion_versions_[file_id] = buckets_[*index].version;
}

void OpenFileReporter::Erase(FileId file_id) {
  const std::optional<uint8_t> index = FindBucket(file_id);
  if (!index) return;
  buckets_[*index].file_ids.erase(file_id);
  insertion_versions_.erase(file_id);
  MarkChanged(buckets_[*index]);
}

bool OpenFileReporter::IsReported(FileId file_id) const {
  const std::optional<uint8_t> index = FindBucket(file_id);
  return index && IsVersionStored(*index, insertion_versions_.at(file_id));
}

bool OpenFileReporter::HasMoved(FileId file_id) const {
  return set_.GetCluster().GetSetIndexOfKey(MakeInodeKey(file_id)) != set_.GetIndex();
}

std::vector<FileId> OpenFileReporter::ListMovedFiles() const {
  std::vector<FileId> file_ids;
  for (const Bucket& bucket : buckets_) {
    std::ranges::copy_if(bucket.file_ids, std::back_inserter(file_ids),
                         std::bind_front(&OpenFileReporter::HasMoved, this));
  }
  return file_ids;
}

bool OpenFileReporter::IsVersionStored(uint8_t bucket_index, uint64_t version) const {
  const auto is_current = [&](const BucketVersions& versions) { return versions[bucket_index] >= version; };
  return std::cmp_greater_equal(std::ranges::count_if(stored_versions_, is_current), kQuorumSize);
}

Task<> OpenFileReporter::WaitUntilReported(FileId file_id) {
  const std::optional<uint8_t> index = FindBucket(file_id);
  if (!index) co_return;
  const TimePoint deadline = StartWait(*index, insertion_versions_.at(file_id));
  while (!IsReported(file_id) && !HasMoved(file_id) && scheduler_.GetTime() < deadline)
    co_await stored_.Wait(deadline);
}

Task<> OpenFileReporter::EraseAndWait(FileId file_id) {
  const std::optional<uint8_t> index = FindBucket(file_id);
  if (!index) co_return;
  Erase(file_id);
  const uint64_t version = buckets_[*index].version;
  const TimePoint deadline = StartWait(*index, version);
  while (!IsVersionStored(*index, version) && scheduler_.GetTime() < deadline)
    co_await stored_.Wait(deadline);
}

TimePoint OpenFileReporter::StartWait(uint8_t bucket_index, uint64_t version) {
  awaited_versions_[bucket_index] = std::max(awaited_versions_[bucket_index], version);
  wait_deadline_ = scheduler_.GetTime() + set_.GetTiming().round_timeout;
  wait_started_.NotifyAll();
  return wait_deadline_;
}

void OpenFileReporter::MarkChanged(Bucket& bucket) {
  ++bucket.version;
  changed_.NotifyAll();
}

Task<> OpenFileReporter::Clear() {
  insertion_versions_.clear();
  for (Bucket& bucket : buckets_) {
    if (!std::exchange(bucket.file_ids, {}).empty()) MarkChanged(bucket);
  }
  const TimePoint deadline = scheduler_.GetTime() + set_.GetTiming().round_timeout;
  while (!IsStoredByQuorum() && set_.HasQuorum() && !set_.GetCluster().map.IsSetRemoved(set_.GetIndex()) &&
         scheduler_.GetTime() < deadline)
    co_await stored_.Wait(deadline);
}

bool OpenFileReporter::HasFiles() const {
  return std::ranges::any_of(buckets_, [](const Bucket& bucket) { return !bucket.file_ids.empty(); });
}

bool OpenFileReporter::IsStoredByQuorum() const {
  const auto is_current = [this](const BucketVersions& versions) {
    return std::ranges::equal(buckets_, versions, {}, &Bucket::version);
  };
  return std::cmp_greater_equal(std::ranges::count_if(stored_versions_, is_current), kQuorumSize);
}

bool OpenFileReporter::LacksAwaitedVersion(const BucketVersions& versions) const {
  return !std::ranges::equal(versions, awaited_versions_, std::greater_equal());
}

bool OpenFileReporter::IsCallWaiting() const {
  const auto lacks_version = std::bind_front(&OpenFileReporter::LacksAwaitedVersion, this);
  return scheduler_.GetTime() < wait_deadline_ &&
         std::cmp_greater(std::ranges::count_if(stored_versions_, lacks_version),
                          kReplicaCount - kQuorumSize);
}

void OpenFileReporter::ForgetLostReports(size_t replica_index, const RecoveryCounts& counts) {
  stored_recovery_counts_[replica_index] = counts[replica_index];
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (stored_recovery_counts_[index] >= counts[index] || stored_versions_[index] == BucketVersions{})
      continue;
    stored_versions_[index] = {};
    changed_.NotifyAll();
  }
}

Task<> OpenFileReporter::ReportToReplica(size_t replica_index) {
  const Timing& timing = set_.GetTiming();
  BucketVersions& stored_versions = stored_versions_[replica_index];
  TimePoint heartbeat_time = kNoDeadline;
  TimePoint expiry_time = kNoDeadline;
  TimePoint paced_time = TimePoint::min();
  // The batches rotate, so that buckets that keep changing do not delay the others.
  size_t first_index = 0;
  while (true) {
    if (set_.GetCluster().map.IsSetRemoved(set_.GetIndex())) co_return;
    const TimePoint now = scheduler_.GetTime();
    std::vector<OpenFileBucket> buckets = ListNewerBuckets(buckets_, stored_versions, first_index);
    if (buckets.empty() && (!HasFiles() || now < heartbeat_time)) {
      co_await changed_.Wait(HasFiles() ? heartbeat_time : kNoDeadline);
      continue;
    }
    if (!buckets.empty()) first_index = buckets.back().index + 1;
    paced_time = std::max(paced_time, now - kMaxBurstCount * timing.hedge_delay) + timing.hedge_delay;
    for (const OpenFileBucket& bucket : buckets) paced_time += kDelayPerFile * std::ssize(bucket.file_ids);
    Call call(set_, KeepOpenRequest{client_id_, ++sequence_, std::move(buckets)});
    co_await call.AskReplica(replica_index, now + timing.round_timeout, /*needs_responsive=*/false);
    std::optional<KeepOpenReply>& reply = call.replies[replica_index];
    if (reply && !MergeMovedSlots(set_.GetCluster(), reply->moved_slots)) reply.reset();
    if (reply) {
      ForgetLostReports(replica_index, call.GetRecoveryCounts()[replica_index]);
      stored_versions = reply->versions;
      heartbeat_time = now + timing.GetHeartbeatInterval();
      expiry_time = now + timing.silent_client_lifetime - timing.GetHeartbeatInterval();
    } else if (scheduler_.GetTime() >= expiry_time) {
      // The replica is about to erase this client, so the next report is urgent unless two others are
      // current.
      expiry_time = kNoDeadline;
      stored_versions = {};
      changed_.NotifyAll();
    }
    stored_.NotifyAll();
    if (reply) {
      while (scheduler_.GetTime() < paced_time && !LacksAwaitedVersion(stored_versions))
        co_await wait_started_.Wait(paced_time);
      paced_time = std::min(paced_time, scheduler_.GetTime());
      continue;
    }
    paced_time = scheduler_.GetTime() + timing.orphan_lifetime / kRetriesPerOrphanLifetime;
    co_await scheduler_.Sleep(timing.hedge_delay);
    while (scheduler_.GetTime() < paced_time && !IsCallWaiting()) co_await wait_started_.Wait(paced_time);
    paced_time = scheduler_.GetTime();
    // The replica copies the rest from its peers when it returns, but they forget a client without files.
    if (IsStoredByQuorum()) co_await changed_.Wait(now + timing.GetHeartbeatInterval());
  }
}

}  // namespace mendfs
