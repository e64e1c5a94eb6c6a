#include "client/open_file_reporter.h"

#include <algorithm>

#include "rpc/call.h"

namespace mendfs {
namespace {

// A replica gets one request per hedge delay, after a burst of this many, and 8 MB of file ids a second.
constexpr int kMaxBurstCount = 8;
constexpr Duration kDelayPerFile = 1us;
constexpr int kRetriesPerOrphanLifetime = 20;

}  // namespace

OpenFileReporter::OpenFileReporter(ReplicaSet& set, ClientId client_id)
    : set_(set), scheduler_(set.GetCluster().scheduler), client_id_(client_id) {
  for (size_t index = 0; index < kReplicaCount; ++index) tasks_.Spawn(ReportToReplica(index));
}

void OpenFileReporter::Insert(FileId file_id) {
  Bucket& bucket = buckets_[GetBucketIndex(file_id)];
  if (bucket.file_ids.insert(file_id).second) MarkChanged(bucket);
}

void OpenFileReporter::Erase(FileId file_id) {
  Bucket& bucket = buckets_[GetBucketIndex(file_id)];
  if (bucket.file_ids.erase(file_id) > 0) MarkChanged(bucket);
}

bool OpenFileReporter::IsReported(FileId file_id) const {
  const uint8_t index = GetBucketIndex(file_id);
  const auto is_current = [&](const BucketVersions& versions) {
    return versions[index] == buckets_[index].version;
  };
  return buckets_[index].file_ids.contains(file_id) &&
         std::cmp_greater_equal(std::ranges::count_if(stored_versions_, is_current), kQuorumSize);
}

Task<> OpenFileReporter::WaitUntilReported(FileId file_id) {
  const uint8_t index = GetBucketIndex(file_id);
  const auto is_stored = [index, version = buckets_[index].version](const BucketVersions& versions) {
    return versions[index] >= version;
  };
  const TimePoint deadline = scheduler_.GetTime() + set_.GetTiming().round_timeout;
  while (std::cmp_less(std::ranges::count_if(stored_versions_, is_stored), kQuorumSize) &&
         scheduler_.GetTime() < deadline)
    co_await stored_.Wait(deadline);
}

void OpenFileReporter::MarkChanged(Bucket& bucket) {
  ++bucket.version;
  changed_.NotifyAll();
}

Task<> OpenFileReporter::Clear() {
  for (Bucket& bucket : buckets_) {
    if (!std::exchange(bucket.file_ids, {}).empty()) MarkChanged(bucket);
  }
  const TimePoint deadline = scheduler_.GetTime() + set_.GetTiming().round_timeout;
  while (!IsStoredByQuorum() && set_.HasQuorum() && scheduler_.GetTime() < deadline)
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

Task<> OpenFileReporter::ReportToReplica(size_t replica_index) {
  const Timing& timing = set_.GetTiming();
  BucketVersions& stored_versions = stored_versions_[replica_index];
  TimePoint heartbeat_time = kNoDeadline;
  TimePoint paced_time = TimePoint::min();
  // The batches rotate, so that buckets that keep changing do not delay the others.
  size_t first_index = 0;
  while (true) {
    const TimePoint now = scheduler_.GetTime();
    std::vector<OpenFileBucket> buckets = ListNewerBuckets(buckets_, stored_versions, first_index);
    if (buckets.empty() && (!HasFiles() || now < heartbeat_time)) {
      co_await changed_.Wait(HasFiles() ? heartbeat_time : kNoDeadline);
      continue;
    }
    if (!buckets.empty()) first_index = buckets.back().index + 1;
    paced_time = std::max(paced_time, now - kMaxBurstCount * timing.hedge_delay) + timing.hedge_delay;
    for (const OpenFileBucket& bucket : buckets) paced_time += kDelayPerFile * std::ssize(bucket.file_ids);
    const Outcome<BucketVersions> reply = co_await CallReplica(
        set_, replica_index, KeepOpenRequest{client_id_, ++sequence_, std::move(buckets)},
        now + timing.round_timeout);
    if (reply) {
      stored_versions = *reply;
      heartbeat_time = now + timing.GetHeartbeatInterval();
    }
    stored_.NotifyAll();
    if (!reply) paced_time = scheduler_.GetTime() + timing.orphan_lifetime / kRetriesPerOrphanLifetime;
    co_await scheduler_.SleepUntil(paced_time);
    // The replica copies the rest from its peers when it returns, but they forget a client without files.
    if (!reply && IsStoredByQuorum()) co_await changed_.Wait(now + timing.GetHeartbeatInterval());
  }
}

}  // namespace mendfs
