#include "server/heal/membership/incomplete_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/records/peer_reconciliation.h"

namespace mendfs {
namespace {

size_t GetOtherPeerIndex(const Identity& identity, size_t peer_index) {
  const auto [next_index, previous_index] = identity.GetPeerIndexes();
  return peer_index == next_index ? previous_index : next_index;
}

TimePoint GetRoundDeadline(HealContext& context) {
  return context.scheduler.GetTime() + context.replica.timing.round_timeout;
}

Task<Outcome<ServerStatus>> FetchStatus(HealContext& context, size_t peer_index) {
  return CallReplica(context.GetPeers(), peer_index, StatusRequest{}, GetRoundDeadline(context));
}

// Whether the peer answers without the records that it had as a voter.
Task<bool> HasLostItsStore(HealContext& context, size_t peer_index) {
  const Outcome<ServerStatus> status = co_await FetchStatus(context, peer_index);
  co_return status && status->state > ReplicaState::kVoting;
}

// While one peer lagged, each change that this replica acknowledged had its only other copy on the holder.
// Returns once the holder votes, or cannot help.
Task<> WaitForHolder(HealContext& context, const PeerMonitor& monitor, size_t holder_index) {
  const Identity& identity = context.replica.identity;
  const Timing& timing = context.replica.timing;
  if (!monitor.GetHeader(holder_index)) {
    CountBranch("replica waits for the only other holder of its last writes");
    spdlog::warn(
        "waiting for server {}, which alone may share the last writes; start it, on an empty directory if "
        "its disk is lost",
        identity.GetMetadata().membership.members[holder_index].server_index);
  }
  const size_t lagging_index = GetOtherPeerIndex(identity, holder_index);
  for (TimePoint vote_deadline = kNoDeadline; !monitor.IsVoting(holder_index);) {
    if (!monitor.GetHeader(holder_index) && co_await HasLostItsStore(context, holder_index)) co_return;
    const std::optional<PeerHeader>& header = monitor.GetHeader(holder_index);
    if (header && header->state > ReplicaState::kVoting) co_return;
    // A holder that keeps starting has an incomplete log too, and waits for this replica. Without the lagging
    // peer, it is in every quorum.
    vote_deadline =
        header ? std::min(vote_deadline, GetRoundDeadline(context) + timing.lease_duration) : kNoDeadline;
    if (header && (!monitor.GetHeader(lagging_index) || context.scheduler.GetTime() >= vote_deadline))
      co_return;
    co_await context.scheduler.Sleep(timing.digest_interval / 2);
  }
}

// Sets `is_blocked` if the barrier still fails after Timing::quorum_timeout.
Task<> RequestBarrier(HealContext& context, size_t peer_index, bool& is_blocked) {
  const HealBarrierRequest request{HealStage::kRecords, context.replica.identity.GetReplicaIndex()};
  const TimePoint deadline = context.scheduler.GetTime() + context.replica.timing.quorum_timeout;
  while (!co_await CallReplica(context.GetPeers(), peer_index, request)) {
    is_blocked |= context.scheduler.GetTime() >= deadline;
    // A key that a peer has lost, or has no space to decide, may need this replica's vote.
    for (const size_t index : context.replica.identity.GetPeerIndexes()) {
      const Outcome<ServerStatus> status = co_await FetchStatus(context, index);
      if (status && (status->lost_key_count > 0 || status->is_full)) co_return;
    }
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
  }
}

// The peers are a quorum meanwhile. Returns false if they stop being one.
Task<bool> PassBarriers(HealContext& context, const PeerMonitor& monitor) {
  const std::array<size_t, 2> peer_indexes = context.replica.identity.GetPeerIndexes();
  const auto is_voting = [&](size_t peer_index) { return monitor.IsVoting(peer_index); };
  bool is_blocked = false;
  TaskScope barriers;
  for (const size_t peer_index : peer_indexes)
    barriers.Spawn(RequestBarrier(context, peer_index, is_blocked));
  std::optional<TaskScope> reconciliation;
  while (!barriers.IsEmpty() && !(reconciliation && reconciliation->IsEmpty())) {
    if (!std::ranges::all_of(peer_indexes, is_voting)) co_return false;
    if (is_blocked && !reconciliation) reconciliation.emplace().Spawn(ReconcilePeers(context));
    co_await context.scheduler.Sleep(context.replica.timing.hedge_delay);
  }
  co_return true;
}

}  // namespace

Task<> TrackLaggingPeer(HealContext& context, const PeerMonitor& monitor, const DigestExchange& digests,
                        size_t peer_index) {
  Replica& replica = context.replica;
  Identity& identity = replica.identity;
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
      is_lagging = (co_await CallReplica(context.GetPeers(), GetOtherPeerIndex(identity, peer_index),
                                         PingRequest{}, GetRoundDeadline(context)))
                       .has_value();
    }
    if (is_lagging == was_lagging) continue;
    identity.SetPeerLagging(peer_index, is_lagging);
    co_await replica.WaitUntilDurable();
    spdlog::info("server {} {}", identity.GetMetadata().membership.members[peer_index].server_index,
                 is_lagging ? "may miss changes" : "has caught up");
  }
}

Task<> WaitUntilPeersAgree(HealContext& context, const PeerMonitor& monitor) {
  const Identity& identity = context.replica.identity;
  const std::array<size_t, 2> peer_indexes = identity.GetPeerIndexes();
  spdlog::info("the log may lack its last batch, as after a power cut; waiting for the peers to agree");
  do {
    // The lost writes may have changed which peer lags, so either one can be the holder.
    for (const size_t peer_index : peer_indexes) {
      if (context.replica.store.WasDiskDetached() && !identity.IsSoleSurvivor())
        co_await WaitForHolder(context, monitor, GetOtherPeerIndex(identity, peer_index));
    }
    const auto is_voting = [&](size_t peer_index) { return monitor.IsVoting(peer_index); };
    if (!std::ranges::all_of(peer_indexes, is_voting)) co_return;
  } while (!co_await PassBarriers(context, monitor));
}

}  // namespace mendfs
