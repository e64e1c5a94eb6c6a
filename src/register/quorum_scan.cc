#include "register/quorum_scan.h"

#include "rpc/call.h"
#include "rpc/redirects.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// Fails with kIsRedirected also if the slot map assigns `slot` to another set.
Task<Result<ScanReplies>> ScanSet(ReplicaSet& set, ScanRequest request, RequestFlags flags,
                                  std::optional<Slot> slot) {
  Retry retry(set.GetCluster());
  do {
    CO_RETURN_IF_ERROR(co_await set.GetProber().WaitForQuorum(slot));
    if (slot && &set.GetCluster().GetSetOfSlot(*slot) != &set)
      co_return MakeRedirectError(set, request.begin);
    Call call(set, request, flags);
    if (!co_await call.GatherQuorum({set.OrderReplicas(set.GetCluster().scheduler.DrawRandom())})) {
      if (call.IsWrongSet()) co_return MakeRedirectError(set, request.begin);
      continue;
    }
    ScanReplies replies;
    size_t count = 0;
    for (std::optional<ScanReply>& reply : call.replies) {
      if (reply && count < kQuorumSize) replies[count++] = std::move(*reply);
    }
    co_return replies;
  } while (co_await retry.BackOff());
  co_return set.MakeNoQuorumError();
}

}  // namespace

Task<Result<ScanReplies>> ScanQuorum(ReplicaSet& set, ScanRequest request, RequestFlags flags) {
  return ScanSet(set, std::move(request), flags, std::nullopt);
}

Task<Result<ScanReplies>> ScanSlot(ClusterClient& cluster, ScanRequest request) {
  const Slot slot = GetSlot(request.begin);
  return FollowRedirects(cluster, slot, [slot, request = std::move(request)](ReplicaSet& set) {
    return ScanSet(set, request, {}, slot);
  });
}

}  // namespace mendfs
