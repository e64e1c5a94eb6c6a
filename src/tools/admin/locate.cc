#include "tools/admin/locate.h"

#include <algorithm>
#include <set>

#include "base/task_group.h"
#include "client/inodes.h"
#include "client/layout/layout_register.h"
#include "rpc/call.h"
#include "rpc/map_refresher.h"
#include "tools/admin/referenced_blobs.h"

namespace mendfs {
namespace {

constexpr size_t kMaxCheckedBlobCount = 4096;

TimePoint GetDeadline(const Session& session) {
  return session.scheduler.GetTime() + session.cluster.timing.round_timeout;
}

std::string_view DescribeCopy(const Outcome<ReadReply>& reply, const Version& highest_version) {
  if (!reply && reply.error() == Status::kRebuilding) return "rebuilding";
  if (!reply) return reply.error() == Status::kStarting ? "starting" : "unreachable";
  if (!reply->record.version.HasRecord()) return "absent";
  return reply->record.version == highest_version ? "current" : "behind";
}

// Returns false if some blobs were left out.
Task<bool> ListBlobs(Session& session, FileId file_id, std::set<BlobId>& blob_ids) {
  const Result<InodePointer> inode = co_await ReadInode(session, file_id);
  if (!inode) co_return false;
  const Result<> result = co_await CollectReferencedBlobs(
      session, MakeInodeKey(file_id), (*inode)->extent_map, blob_ids, kMaxCheckedBlobCount);
  co_return result.has_value();
}

Task<> CountMissingBlobs(Session& session, Key key, const std::set<BlobId>& blob_ids, size_t replica_index,
                         ReplicaCopy& copy) {
  size_t missing_count = 0;
  for (auto next = blob_ids.begin(); next != blob_ids.end();) {
    ReadBlobsRequest request{.key = key, .is_repair = true};
    for (; next != blob_ids.end() && request.ranges.size() < kMaxBatchCount / 4; ++next)
      request.ranges.push_back({*next, next->size - 1, 1});
    const auto reply = co_await CallReplica(session.cluster.GetSetOfKey(key), replica_index,
                                            std::move(request), GetDeadline(session));
    if (!reply) co_return;
    missing_count += std::ranges::count(*reply, false, &std::optional<BlobBytes>::has_value);
  }
  copy.missing_blob_count = missing_count;
}

Task<Placement> LocateKeyInSet(Session& session, ReplicaSet& set, const Key& key) {
  std::array<Outcome<ReadReply>, kReplicaCount> replies;
  Version highest_version;
  const auto read_copy = [&](size_t index) -> Task<> {
    replies[index] = co_await CallReplica(set, index, ReadRequest{key}, GetDeadline(session));
    if (replies[index]) highest_version = std::max(highest_version, replies[index]->record.version);
  };
  TaskGroup reads(session.scheduler);
  // The replies may reveal other members than those that were asked.
  for (std::optional<Epoch> asked_epoch; asked_epoch != set.GetMembership().epoch;) {
    asked_epoch = set.GetMembership().epoch;
    highest_version = {};
    for (size_t index = 0; index < kReplicaCount; ++index) reads.Spawn(read_copy(index));
    co_await reads.WaitForAll();
    const TimePoint deadline = GetDeadline(session);
    while (set.GetMembership().epoch < set.GetEpoch() && session.scheduler.GetTime() < deadline)
      co_await session.scheduler.Sleep(session.cluster.timing.hedge_delay);
  }

  Placement placement{set.GetIndex(), GetSlot(key)};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    placement.copies[index] = {set.GetMembership().members[index].server_index,
                               set.GetChannel(index).GetAddress(),
                               DescribeCopy(replies[index], highest_version)};
  }
  co_return placement;
}

}  // namespace

Task<Placement> LocateKey(Session& session, Key key) {
  ClusterClient& cluster = session.cluster;
  if (cluster.map.layout_version > 0) co_await RefreshSlotMap(cluster);
  while (true) {
    Placement placement = co_await LocateKeyInSet(session, cluster.GetSetOfKey(key), key);
    // A redirect may name a set that only a newer layout has.
    co_await cluster.GetMapRefresher().FetchLayout();
    if (placement.set_index == cluster.GetSetIndexOfKey(key)) co_return placement;
  }
}

Task<Placement> LocateFile(Session& session, FileId file_id) {
  const Key key = MakeInodeKey(file_id);
  Placement placement = co_await LocateKey(session, key);
  std::set<BlobId> blob_ids;
  placement.has_unchecked_blobs = !co_await ListBlobs(session, file_id, blob_ids);
  placement.checked_blob_count = blob_ids.size();
  if (blob_ids.empty()) co_return placement;
  TaskGroup checks(session.scheduler);
  for (size_t index = 0; index < kReplicaCount; ++index)
    checks.Spawn(CountMissingBlobs(session, key, blob_ids, index, placement.copies[index]));
  co_await checks.WaitForAll();
  co_return placement;
}

}  // namespace mendfs
