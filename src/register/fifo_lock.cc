#include "register/fifo_lock.h"

#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr int kRenewalsPerLockDuration = 3;
// Ten lock durations. Thousands of waiters that kept renewing would saturate the replica.
constexpr int kMaxWaitingRenewalCount = 10 * kRenewalsPerLockDuration;
constexpr size_t kMaxRequestCount = 6;
// A silence is reported from this fraction of the hedge delay.
constexpr int kMinSilenceDivisor = 5;

std::vector<SilentServer> ListSilentServers(ClusterClient& cluster) {
  std::vector<SilentServer> servers;
  for (uint32_t index = 0; index < kReplicaCount * cluster.GetSetCount(); ++index) {
    ReplicaSet* set = cluster.FindSet(index / kReplicaCount);
    if (set == nullptr || servers.size() == kMaxSilentServerCount) continue;
    const Duration silence = set->GetChannel(index % kReplicaCount).GetSilence();
    if (silence >= set->GetHedgeDelay() / kMinSilenceDivisor) servers.push_back({index, silence.count()});
  }
  return servers;
}

// The server at `lock_channel` has just answered.
void AdoptSilences(ClusterClient& cluster, const std::vector<SilentServer>& servers,
                   const Channel& lock_channel) {
  for (const SilentServer& server : servers) {
    ReplicaSet* set = cluster.FindSet(server.server_index / kReplicaCount);
    if (set == nullptr) continue;
    Channel& channel = set->GetChannel(server.server_index % kReplicaCount);
    if (&channel != &lock_channel) channel.AdoptSilence(Duration(server.silence_nanoseconds));
  }
}

}  // namespace

Task<LockReply> FifoLock::Acquire() {
  Release();
  for (size_t count = 0; count < kMaxRequestCount; ++count) {
    const size_t replica_index = set_.OrderVoters()[0];
    replica_index_ = replica_index;
    request_.owner = cluster_.scheduler.DrawRandom();
    request_.waited_nanoseconds = (cluster_.scheduler.GetTime() - creation_time_).count();
    // Renewals start with the request, because a round trip may take longer than the lock lasts.
    if (!request_.only_waits) renewals_.Spawn(RenewPeriodically(replica_index));
    Outcome<LockReply> reply = co_await CallReplica(set_, replica_index, request_, kNoDeadline, true);
    // A replica that only seemed silent has answered meanwhile, and has the queue of the other clients.
    if (reply && replica_index == set_.OrderVoters()[0]) {
      renewal_time_ = cluster_.scheduler.GetTime();
      hold_deadline_ = renewal_time_ + cluster_.timing.quorum_timeout;
      if (request_.only_waits) replica_index_.reset();
      AdoptSilences(cluster_, reply->silent_servers, set_.GetChannel(replica_index));
      co_return std::move(*reply);
    }
    CountBranch("lock request abandoned");
    Release();
  }
  co_return LockReply{.has_waited = true};
}

Task<> FifoLock::RenewPeriodically(size_t replica_index) {
  const Duration interval = cluster_.timing.lock_duration / kRenewalsPerLockDuration;
  for (int64_t renewal_count = 0;; ++renewal_count) {
    co_await cluster_.scheduler.Sleep(interval);
    const bool is_granted = hold_deadline_ != kNoDeadline;
    if (is_granted && !IsHeld()) co_return;
    // On a slow link, the lock would expire before the first renewal that follows the grant arrives.
    const bool is_link_fast = set_.GetChannel(replica_index).GetMinRoundTrip() < interval;
    if (!is_granted && is_link_fast && renewal_count >= kMaxWaitingRenewalCount) continue;
    // A holder that reaches only one replica would delay the clients that reach two.
    if (!set_.GetChannel(set_.OrderVoters()[kQuorumSize - 1]).IsResponsive()) continue;
    renewal_time_ = cluster_.scheduler.GetTime();
    set_.GetChannel(replica_index).SendOneWay(RenewLockRequest{request_.key, request_.scope, request_.owner});
  }
}

bool FifoLock::IsHeld() {
  const TimePoint expiry = std::min(hold_deadline_, renewal_time_ + cluster_.timing.lock_duration);
  return replica_index_ == set_.OrderVoters()[0] && cluster_.scheduler.GetTime() < expiry;
}

void FifoLock::Release(std::optional<BallotTransfer> transfer) {
  renewals_.CancelAll();
  hold_deadline_ = kNoDeadline;
  if (const std::optional<size_t> replica_index = std::exchange(replica_index_, std::nullopt)) {
    set_.GetChannel(*replica_index)
        .SendOneWay(UnlockRequest{request_.key, request_.scope, request_.owner, std::move(transfer),
                                  ListSilentServers(cluster_)});
  }
}

}  // namespace mendfs
