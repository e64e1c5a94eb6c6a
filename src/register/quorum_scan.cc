#include "register/quorum_scan.h"

#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {

Task<Result<std::array<ScanReply, kQuorumSize>>> ScanQuorum(ReplicaSet& set, ScanRequest request) {
  Retry retry(set.GetCluster());
  do {
    CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
    Call call(set, request);
    if (!co_await call.GatherQuorum({set.OrderReplicas(set.GetCluster().scheduler.DrawRandom())})) continue;
    std::array<ScanReply, kQuorumSize> replies;
    size_t count = 0;
    for (std::optional<ScanReply>& reply : call.replies) {
      if (reply && count < kQuorumSize) replies[count++] = std::move(*reply);
    }
    co_return replies;
  } while (co_await retry.BackOff());
  co_return set.MakeNoQuorumError();
}

}  // namespace mendfs
