// Sends one request to the current members of a set, also from a process that does not know them yet.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "cluster/layout.h"
#include "rpc/call.h"
#include "rpc/cluster_client.h"
#include "rpc/retry.h"

namespace mendfs {

// Returns the replies of one epoch, as soon as there are `sufficient_count`. There are fewer than a quorum
// only after the set has had none for Timing::quorum_timeout, or at once if it is joining.
template <typename RequestType>
Task<std::array<std::optional<typename RequestType::Reply>, kReplicaCount>> CallMembers(
    ReplicaSet& set, RequestType request, size_t sufficient_count = kReplicaCount) {
  ClusterClient& cluster = set.GetCluster();
  for (Retry retry(cluster, cluster.timing.quorum_timeout);;) {
    Call<RequestType> call(set, request);
    const bool is_sufficient = co_await call.Gather(
        {.initial_count = kReplicaCount}, [&] { return call.CountStatus(Status::kOk) >= sufficient_count; });
    // An added set that only the configuration has named so far may be joining too.
    const Layout& layout = cluster.map.GetLayout();
    const bool is_joining =
        layout.GetSetState(set.GetIndex()) == SetState::kJoining ||
        set.GetIndex() >= cluster.map.GetInitialSetCount() + layout.added_set_servers.size();
    const bool is_final = call.CountStatus(Status::kWrongEpoch) == 0 &&
                          (is_joining || call.CountStatus(Status::kOk) >= kQuorumSize);
    // The wait also finds the members that have replaced those of the configuration.
    if (is_sufficient || is_final || !co_await set.WaitForQuorum() || !co_await retry.BackOff())
      co_return std::move(call.replies);
  }
}

template <typename Reply>
size_t CountReplies(const std::array<std::optional<Reply>, kReplicaCount>& replies) {
  return std::ranges::count(replies, true, &std::optional<Reply>::has_value);
}

}  // namespace mendfs
