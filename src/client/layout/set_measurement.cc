#include "client/layout/set_measurement.h"

#include <algorithm>

#include "base/key_order.h"
#include "base/task_group.h"
#include "client/layout/call_members.h"
#include "client/layout/layout_register.h"
#include "client/operations/get_capacity.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// A thousand pages. A longer scan would delay a command by minutes.
constexpr uint64_t kMaxMeasuredBlobCount = 1000 * kMaxBatchCount;

Task<std::optional<SetCapacity>> MeasureUnusedSet(ReplicaSet& set) {
  const auto replies = co_await CallMembers(set, StatusRequest{});
  const auto is_voting = [](const std::optional<ServerStatus>& status) {
    return status && status->state == ReplicaState::kVoting;
  };
  if (!std::ranges::all_of(replies, is_voting)) co_return std::nullopt;
  co_return ComputeSetCapacity(replies);
}

// Returns false if the replica stops answering.
Task<bool> SumBlobBytes(ReplicaSet& set, size_t replica_index, ClusterMeasurement& measurement) {
  std::vector<uint64_t> slot_bytes(kSlotCount);
  for (std::optional<std::string> begin = ""; begin;) {
    const auto blobs = co_await CallReplica(set, replica_index, ListBlobsRequest{*begin});
    if (!blobs) co_return false;
    for (const BlobPrefix& blob : *blobs) slot_bytes[GetSlot(blob.key) % kSlotCount] += blob.size;
    begin = blobs->size() < kMaxBatchCount ? std::nullopt : std::optional(GetSuccessorKey(blobs->back().key));
  }
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (measurement.owners[slot] == set.GetIndex()) measurement.slot_bytes[slot] = slot_bytes[slot];
  }
  co_return true;
}

Task<Result<>> MeasureSet(ReplicaSet& set, ClusterMeasurement& measurement) {
  const size_t set_index = set.GetIndex();
  if (!set.GetCluster().IsSetInUse(set_index)) {
    measurement.capacities[set_index] = co_await MeasureUnusedSet(set);
    co_return {};
  }
  const uint64_t slot_count = std::ranges::count(measurement.owners, set_index);
  const Result<SetCapacity> result = co_await GetSetCapacity(set);
  // A plan that drains such a set does not need its capacity.
  if (!result && slot_count == 0) co_return {};
  CO_ASSIGN_OR_RETURN(const SetCapacity capacity, result);
  measurement.capacities[set_index] = capacity;
  if (capacity.blob_count == 0) co_return {};
  for (const size_t replica_index : set.OrderVoters()) {
    if (capacity.blob_count <= kMaxMeasuredBlobCount &&
        co_await SumBlobBytes(set, replica_index, measurement))
      co_return {};
  }
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (measurement.owners[slot] == set_index)
      measurement.slot_bytes[slot] = capacity.data_bytes / slot_count;
  }
  co_return {};
}

}  // namespace

Task<Result<ClusterMeasurement>> MeasureCluster(ClusterClient& cluster) {
  co_await RefreshSlotMap(cluster);
  ClusterMeasurement measurement;
  measurement.capacities.resize(cluster.GetSetCount());
  measurement.owners.resize(kSlotCount);
  measurement.slot_bytes.resize(kSlotCount);
  for (Slot slot = 0; slot < kSlotCount; ++slot)
    measurement.owners[slot] = static_cast<uint16_t>(cluster.GetSetIndexOfSlot(slot));
  TaskGroup calls(cluster.scheduler);
  for (const size_t set_index : cluster.map.ListRemainingSetIndexes())
    calls.Spawn(MeasureSet(cluster.GetSet(set_index), measurement));
  CO_RETURN_IF_ERROR(co_await calls.Join());
  co_return measurement;
}

}  // namespace mendfs
