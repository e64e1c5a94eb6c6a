// Repeats a call to one set at the set that its slot has moved to.
#pragma once

#include <string_view>
#include <type_traits>

#include "base/error_codes.h"
#include "base/test_hooks.h"
#include "rpc/cluster_client.h"
#include "rpc/retry.h"

namespace mendfs {

inline tl::unexpected<Error> MakeRedirectError(const ReplicaSet& set, std::string_view key) {
  return MakeError(kIsRedirected, "replica set {} does not serve slot {}", set.GetIndex(), GetSlot(key));
}

// Runs the coroutine attempt(set) for the set of `slot`. Repeats it at once if it has failed while the slot
// map changed that set, and after a back-off if it has failed with kIsRedirected and the map has not.
// REQUIRES: the attempt is idempotent.
template <typename Attempt>
std::invoke_result_t<Attempt, ReplicaSet&> FollowRedirects(ClusterClient& cluster, Slot slot,
                                                           Attempt attempt) {
  for (Retry retry(cluster);;) {
    const MoveId move_id = cluster.GetSlotMap().GetLocation(slot).move_id;
    auto result = co_await attempt(cluster.GetSetOfSlot(slot));
    if (result) co_return result;
    if (cluster.GetSlotMap().GetLocation(slot).move_id != move_id) {
      CountBranch("call redirected");
    } else if (result.error().code != kIsRedirected) {
      co_return result;
    } else if (!co_await retry.BackOff()) {
      co_return MakeError(EROFS, "{}, and names no set that does", result.error().message);
    }
  }
}

}  // namespace mendfs
