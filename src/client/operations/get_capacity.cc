// statfs.
#include "client/operations/get_capacity.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {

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
  Capacity sum;
  const auto add_set = [&](ReplicaSet& set) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const SetCapacity capacity, co_await GetSetCapacity(set));
    sum.total_bytes += capacity.total_bytes;
    sum.free_bytes += capacity.free_bytes;
    co_return {};
  };
  TaskGroup calls(session.scheduler);
  for (size_t set_index = 0; set_index < session.cluster.GetSetCount(); ++set_index)
    calls.Spawn(add_set(session.cluster.GetSet(set_index)));
  CO_RETURN_IF_ERROR(co_await calls.Join());
  co_return sum;
}

}  // namespace mendfs
