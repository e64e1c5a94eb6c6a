#include "client/directory/stamp_publisher.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>
#include <map>

#include "base/test_hooks.h"
#include "client/directory/directory_summary.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// The replicas whose latest reply has reported both peers as lagging.
size_t CountUnlinkedReplicas(const ReplicaSet& set) {
  return std::ranges::count_if(set.GetLaggingPeerMasks(),
                               [](uint8_t mask) { return std::popcount(mask) > 1; });
}

bool MayLackServerLinks(const ReplicaSet& set) { return CountUnlinkedReplicas(set) >= kQuorumSize; }

// A healthy set costs one ping, which a server answers outside its request queue.
Task<bool> DetectLostServerLinks(ReplicaSet& set) {
  if (!MayLackServerLinks(set) && set.HasQuorum()) {
    Call call(set, PingRequest{});
    const GatherPlan plan{.order = set.OrderReplicas(set.GetCluster().scheduler.DrawRandom()),
                          .initial_count = 1};
    co_await call.Gather(plan, [&] { return call.CountStatus(Status::kOk) > 0; });
  }
  if (CountUnlinkedReplicas(set) == 1) {
    Call call(set, PingRequest{});
    co_await call.Gather({.order = set.OrderVoters(), .initial_count = kReplicaCount}, [&] {
      return MayLackServerLinks(set) || call.CountStatus(Status::kOk) == kReplicaCount;
    });
  }
  co_return MayLackServerLinks(set);
}

// A removed directory misses none.
std::optional<ShardStamp> FindMissingStamp(const Snapshot& directory, const std::vector<ShardStamp>& stamps) {
  const Inode* inode = directory.value.FindInode();
  if (inode != nullptr ? inode->link_ids.empty() : directory.version.HasRecord()) return std::nullopt;
  for (const ShardStamp& stamp : stamps) {
    if (inode == nullptr || !inode->summary || !IncludesStamp(*inode->summary, stamp)) return stamp;
  }
  return std::nullopt;
}

}  // namespace

StampPublisher::StampPublisher(Session& session)
    : session_(session), stamp_added_(session.scheduler), publications_(session.scheduler) {}

void StampPublisher::Add(FileId directory_id, const ShardStamp& stamp) {
  if (!IsEnabled(SafetyRule::kClientPublishesStamps)) return;
  queue_.push_back({session_.scheduler.GetTime(), directory_id, stamp});
  stamp_added_.NotifyAll();
}

Task<> StampPublisher::Run() {
  const Timing& timing = session_.cluster.timing;
  while (true) {
    if (queue_.empty()) co_await stamp_added_.Wait();
    co_await session_.scheduler.Sleep(timing.summary_batch_delay);
    // Overloaded servers publish late, and the clients' writes would add to their load.
    StartPublications(session_.scheduler.GetTime() -
                      session_.cluster.peak_delay.ExtendTimeout(timing.GetStampCheckDelay()));
  }
}

Task<> StampPublisher::Drain() {
  std::erase_if(queue_, [this](const QueuedStamp& each) {
    return !MayLackServerLinks(session_.cluster.GetSetOfSlot(each.stamp.slot));
  });
  while (!queue_.empty()) {
    StartPublications(kNoDeadline);
    co_await publications_.WaitForAll();
  }
}

void StampPublisher::StartPublications(TimePoint max_time) {
  // The last stamp of a shard includes its earlier ones.
  std::map<std::pair<FileId, Slot>, QueuedStamp> due_stamps;
  for (; !queue_.empty() && queue_.front().time <= max_time; queue_.pop_front())
    due_stamps[{queue_.front().directory_id, queue_.front().stamp.slot}] = queue_.front();
  std::map<FileId, std::vector<ShardStamp>> stamps_by_directory;
  for (const auto& [shard, due] : due_stamps) {
    if (running_ids_.contains(due.directory_id)) {
      queue_.push_front(due);
    } else {
      stamps_by_directory[due.directory_id].push_back(due.stamp);
    }
  }
  for (auto& [directory_id, stamps] : stamps_by_directory)
    publications_.Spawn(PublishStamps(directory_id, std::move(stamps)));
}

Task<SnapshotPointer> StampPublisher::ReadInode(const Key& key, bool is_leased) {
  if (is_leased) {
    // The read replaces the next renewal of the lease.
    const ReadOptions options{.is_cacheable = true, .renews_lease = true, .is_optional = true};
    co_return (co_await session_.reader.Read(key, options)).value_or(nullptr);
  }
  // One replica suffices: if it lags, the update finds that nothing is missing.
  ReplicaSet& set = session_.cluster.GetSetOfKey(key);
  if (!set.HasQuorum()) co_return nullptr;
  Call call(set, ReadRequest{key});
  co_await call.Gather({.order = set.OrderReplicas(session_.proposer.GetId()), .initial_count = 1},
                       [&] { return call.CountStatus(Status::kOk) > 0; });
  for (const std::optional<ReadReply>& reply : call.replies) {
    if (!reply) continue;
    if (Result<Value> value = DecodeReplyValue(key, *reply, reply->horizon))
      co_return std::make_shared<Snapshot>(reply->record.version, std::move(*value));
  }
  co_return nullptr;
}

// After a failure the servers still publish the stamps, once they can.
Task<> StampPublisher::PublishStamps(FileId directory_id, std::vector<ShardStamp> stamps) {
  const Key key = MakeInodeKey(directory_id);
  const SnapshotPointer leased = session_.reader.FindLeasedValue(key);
  if (leased != nullptr && !FindMissingStamp(*leased, stamps)) co_return;
  if (const SnapshotPointer* previous = inodes_.Find(key);
      previous != nullptr && !FindMissingStamp(**previous, stamps))
    co_return;
  running_ids_.insert(directory_id);
  const absl::Cleanup finish = [&] { running_ids_.erase(directory_id); };
  std::set<size_t> set_indexes;
  for (const ShardStamp& stamp : stamps) set_indexes.insert(session_.cluster.map.GetSetIndex(stamp.slot));
  bool are_links_lost = false;
  const auto check_set = [&](size_t set_index) -> Task<> {
    if (co_await DetectLostServerLinks(session_.cluster.GetSet(set_index))) are_links_lost = true;
  };
  TaskGroup checks(session_.scheduler);
  for (const size_t set_index : set_indexes) checks.Spawn(check_set(set_index));
  co_await checks.WaitForAll();
  // Servers that are only late would be later still if all clients read or wrote the inode.
  if (!are_links_lost) co_return;
  const SnapshotPointer current = co_await ReadInode(key, session_.reader.FindLeasedValue(key) != nullptr);
  if (current == nullptr) co_return;
  const TimePoint now = session_.scheduler.GetTime();
  inodes_.Evict(now, session_.cluster.timing.GetStampCheckDelay(), SIZE_MAX, kEvictionsPerUse);
  inodes_.Touch(key, now) = current;
  if (!FindMissingStamp(*current, stamps)) co_return;
  CountBranch("client publishes its stamps");
  std::ignore = co_await StoreStamps(session_, directory_id, stamps);
}

}  // namespace mendfs
