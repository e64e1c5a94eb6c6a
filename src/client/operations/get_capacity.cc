// statfs.
#include "client/operations/get_capacity.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "rpc/map_refresher.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

std::vector<size_t> ListSetsInUse(const ClusterClient& cluster) {
  std::vector<size_t> set_indexes = cluster.map.ListRemainingSetIndexes();
  std::erase_if(set_indexes, [&](size_t index) { return !cluster.IsSetInUse(index); });
  return set_indexes;
}

// A draining set adds no capacity, and its data will take that of the others.
Task<Result<Capacity>> SumCapacities(ClusterClient& cluster, const std::vector<size_t>& set_indexes) {
  std::vector<SetCapacity> capacities(set_indexes.size());
  const auto read_capacity = [&](size_t index) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(capacities[index], co_await GetSetCapacity(cluster.GetSet(set_indexes[index])));
    co_return {};
  };
  TaskGroup calls(cluster.scheduler);
  for (size_t index = 0; index < set_indexes.size(); ++index) calls.Spawn(read_capacity(index));
  CO_RETURN_IF_ERROR(co_await calls.Join());
  Capacity sum;
  uint64_t draining_bytes = 0;
  for (size_t index = 0; index < set_indexes.size(); ++index) {
    const SetCapacity& capacity = capacities[index];
    if (cluster.map.IsSetActive(set_indexes[index])) {
      sum.total_bytes += capacity.total_bytes;
      sum.free_bytes += capacity.free_bytes;
    } else {
      draining_bytes += capacity.data_bytes;
    }
  }
  sum.free_bytes -= std::min(sum.free_bytes, draining_bytes);
  co_return sum;
}

}  // namespace

Task<Result<SetCapacity>> GetSetCapacity(ReplicaSet& set) {
  Retry retry(set.GetCluster());
  do {
    CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
    Call<StatusRequest> call(set, {});
    co_await call.Gather({.order = set.OrderVoters(), .initial_count = kReplicaCount},
                         [&] { return call.CountStatus(Status::kOk) == kReplicaCount; });
    if (const std::optional<SetCapacity> capacity = ComputeSetCapacity(call.replies)) co_return *capacity;
    // A replaced server answers too, so the set seems to have a quorum.
    const auto is_outside_sets = [](const std::optional<ServerStatus>& status) {
      return status && status->state >= ReplicaState::kSpare;
    };
    if (std::ranges::any_of(call.replies, is_outside_sets)) set.GetDiscovery().StartSearch();
  } while (co_await retry.BackOff());
  co_return set.MakeNoQuorumError();
}

Task<Result<Capacity>> GetCapacity(Session& session) {
  ClusterClient& cluster = session.cluster;
  while (true) {
    const std::vector<size_t> set_indexes = ListSetsInUse(cluster);
    Result<Capacity> capacity = co_await SumCapacities(cluster, set_indexes);
    // The replies may have revealed further sets, or that a silent one is no longer in use.
    co_await cluster.GetMapRefresher().FetchNow();
    if (set_indexes == ListSetsInUse(cluster)) co_return capacity;
  }
}

}  // namespace mendfs
