#include "server/heal/membership/lagging_peer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/call.h"

namespace mendfs {

Task<> TrackLaggingPeer(HealContext& context, const PeerMonitor& monitor, const DigestExchange& digests,
                        size_t peer_index) {
  Replica& replica = context.replica;
  Identity& identity = replica.identity;
  const auto [next_index, previous_index] = identity.GetPeerIndexes();
  const size_t other_index = peer_index == next_index ? previous_index : next_index;
  for (TimePoint absence_time = context.scheduler.GetTime();;) {
    co_await context.scheduler.Sleep(replica.timing.digest_interval / 2);
    const TimePoint now = context.scheduler.GetTime();
    if (!monitor.IsVoting(peer_index)) absence_time = now;
    if (replica.store.GetLogSpace() == LogSpace::kExhausted) continue;
    const std::optional<Duration> age = digests.GetBacklogAge(peer_index);
    const bool was_lagging = identity.IsPeerLagging(peer_index);
    bool is_lagging = was_lagging;
    if (age && *age < std::min(now - absence_time, replica.timing.max_backlog_age)) {
      is_lagging = false;
    } else if (!was_lagging && (absence_time == now || age > replica.timing.max_backlog_age)) {
      // Without the other peer, no change is acknowledged.
      is_lagging = (co_await CallReplica(context.GetPeers(), other_index, PingRequest{},
                                         now + replica.timing.round_timeout))
                       .has_value();
    }
    if (is_lagging == was_lagging) continue;
    identity.SetPeerLagging(peer_index, is_lagging);
    co_await replica.WaitUntilDurable();
    spdlog::info("server {} {}", identity.GetMetadata().membership.members[peer_index].server_index,
                 is_lagging ? "may miss changes" : "has caught up");
  }
}

}  // namespace mendfs
