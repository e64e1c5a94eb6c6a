#include "server/heal/space_exchange.h"

#include "rpc/call.h"
#include "server/replica/complete_time.h"

namespace mendfs {
namespace {

// In digest intervals, while the peer is far from full.
constexpr int kSlowPollInterval = 5;

Task<Outcome<ServerStatus>> FetchPeerStatus(HealContext& context, size_t peer_index) {
  return CallReplica(context.GetPeers(), peer_index, StatusRequest{},
                     context.scheduler.GetTime() + context.replica.timing.round_timeout);
}

}  // namespace

Task<> PollPeerSpace(HealContext& context, size_t peer_index) {
  while (true) {
    const WallTime request_time = context.scheduler.GetWallTime();
    const Outcome<ServerStatus> status = co_await FetchPeerStatus(context, peer_index);
    if (status) UpdateCompleteTime(context.replica, *status, request_time);
    context.replica.space.ObservePeer(peer_index, status ? &*status : nullptr);
    const bool is_nearly_full = status && status->space.growth_bytes <= status->capacity_bytes / 4;
    co_await context.scheduler.Sleep((is_nearly_full ? 1 : kSlowPollInterval) *
                                     context.replica.timing.digest_interval);
  }
}

}  // namespace mendfs
