#include "register/quorum_scan.h"

#include "rpc/call.h"
#include "rpc/redirects.h"
#include "rpc/retry.h"

namespace mendfs {

Task<Result<ScanReplies>> ScanQuorum(ReplicaSet& set, ScanRequest request, RequestFlags flags) {
  Retry retry(set.GetCluster());
  do {
    CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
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

Task<Result<ScanReplies>> ScanSlot(ClusterClient& cluster, ScanRequest request) {
  CO_RETURN_IF_ERROR(co_await cluster.WaitForQuorum(request.begin));
  co_return co_await FollowRedirects(cluster, GetSlot(request.begin),
                                     [&](ReplicaSet& set) { return ScanQuorum(set, request); });
}

}  // namespace mendfs
