// statfs.
#include <algorithm>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// Every replica stores all data of the set, so the smallest one counts.
Task<> AddSetCapacity(ReplicaSet& set, Capacity& capacity) {
  Call<StatusRequest> call(set, {});
  co_await call.GatherQuorum({.order = set.OrderReplicas(set.GetCluster().scheduler.DrawRandom())});
  std::optional<Capacity> smallest;
  for (const std::optional<ServerStatus>& status : call.replies) {
    if (!status || status->state != ReplicaState::kVoting) continue;
    if (!smallest || status->free_bytes < smallest->free_bytes) {
      smallest = {.total_bytes = status->capacity_bytes, .free_bytes = status->free_bytes};
    }
  }
  if (!smallest) co_return;
  capacity.total_bytes += smallest->total_bytes;
  capacity.free_bytes += smallest->free_bytes;
}

}  // namespace

Task<Result<Capacity>> GetCapacity(Session& session) {
  Capacity capacity;
  TaskGroup calls(session.scheduler);
  for (size_t set_index = 0; set_index < session.cluster.GetSetCount(); ++set_index) {
    calls.Spawn(AddSetCapacity(session.cluster.GetSet(set_index), capacity));
  }
  co_await calls.WaitForAll();
  if (capacity.total_bytes == 0) co_return MakeError(EROFS, "no server reported its capacity");
  co_return capacity;
}

}  // namespace mendfs
