#include "register/fifo_lock.h"

#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr int kRenewalsPerLockDuration = 3;
// Ten lock durations. A longer wait is not for a round, and a renewal after the grant is early enough.
constexpr int kMaxWaitingRenewalCount = 10 * kRenewalsPerLockDuration;
constexpr size_t kMaxRequestCount = 6;
// A silence is reported from this fraction of the hedge delay.
constexpr int kMinSilenceDivisor = 5;

// Renewals wait in no queue, so the duration need not cover the holder's rounds. All other clients wait that
// long for a holder that has failed.
Duration GetRenewalMargin(const ReplicaSet& set) { return 2 * set.GetMedianLatency(); }

std::vector<SilentServer> ListSilentServers(ClusterClient& cluster) {
  std::vector<SilentServer> servers;
  for (uint32_t index = 0; index < kReplicaCount * cluster.GetSetCount(); ++index) {
    ReplicaSet* set = cluster.FindSetInUse(index / kReplicaCount);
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

size_t FifoLock::ChooseReplica() {
  Release();
  if (!is_bound_) set_ = &cluster_.GetSetOfKey(request_.key);
  return set_->OrderVoters()[0];
}

Task<LockReply> FifoLock::Acquire() {
  for (size_t count = 0; count < kMaxRequestCount; ++count) {
    const size_t replica_index = ChooseReplica();
    Outcome<LockReply> reply = co_await SendRequest(replica_index, true);
    is_queue_long_ = reply && reply->is_queue_long;
    if (is_queue_long_) {
      CountBranch("lock request repeated as a long poll");
      renewals_.CancelAll();
      reply = co_await SendRequest(replica_index, true);
      is_queue_long_ = false;
    }
    // A replica that only seemed silent has answered meanwhile, and has the queue of the other clients.
    if (reply && (reply->batch || !reply->follower_ids.empty() || replica_index == set_->OrderVoters()[0])) {
      AdoptReply(replica_index, *reply);
      co_return std::move(*reply);
    }
    CountBranch("lock request abandoned");
    Release();
    // The replica would refuse each further request too. It may lag behind a move that the others have
    // opened.
    if (!reply && reply.error() == Status::kWrongSet && (is_bound_ || !HasSlotMoved())) break;
  }
  co_return LockReply{.has_waited = true};
}

Task<std::optional<LockReply>> FifoLock::AcquireOnce() {
  const size_t replica_index = ChooseReplica();
  Outcome<LockReply> reply = co_await SendRequest(replica_index, false);
  if (!reply) {
    Release();
    co_return std::nullopt;
  }
  AdoptReply(replica_index, *reply);
  co_return std::move(*reply);
}

Task<Outcome<LockReply>> FifoLock::SendRequest(size_t replica_index, bool needs_responsive) {
  replica_index_ = replica_index;
  request_.owner = cluster_.scheduler.DrawRandom();
  request_.waited_nanoseconds = (cluster_.scheduler.GetTime() - creation_time_).count();
  request_.is_long_poll = is_queue_long_ || request_.batch_client_id || !has_hold_limit_;
  // The first renewal of a long poll arrives a round trip after its grant.
  const Duration round_trip =
      std::max(set_->GetHedgeDelay(), set_->GetChannel(replica_index).GetMinRoundTrip());
  request_.extra_duration_nanoseconds = (min_extra_duration_ + GetRenewalMargin(*set_) +
                                         (request_.is_long_poll ? round_trip : Duration::zero()))
                                            .count();
  // Otherwise renewals start with the request, because a round trip may take longer than the lock lasts.
  if (!request_.only_waits && !request_.is_long_poll) renewals_.Spawn(RenewPeriodically(replica_index));
  const TimePoint deadline =
      needs_responsive ? kNoDeadline : cluster_.scheduler.GetTime() + cluster_.timing.quorum_timeout;
  co_return co_await CallReplica(*set_, replica_index, request_, deadline, needs_responsive);
}

void FifoLock::AdoptReply(size_t replica_index, const LockReply& reply) {
  renewal_time_ = cluster_.scheduler.GetTime();
  hold_deadline_ = renewal_time_ + set_->ExtendTimeout(cluster_.timing.quorum_timeout);
  if (request_.only_waits || reply.batch) replica_index_.reset();
  if (replica_index_ && request_.is_long_poll) renewals_.Spawn(RenewPeriodically(replica_index));
  if (reply.batch) CountBranch("lock request followed a batch");
  AdoptSilences(cluster_, reply.silent_servers, set_->GetChannel(replica_index));
}

Task<> FifoLock::RenewPeriodically(size_t replica_index) {
  const Duration interval =
      std::min(cluster_.timing.lock_duration + min_extra_duration_ + GetRenewalMargin(*set_),
               cluster_.timing.lock_duration + Duration(request_.extra_duration_nanoseconds)) /
      kRenewalsPerLockDuration;
  for (int64_t renewal_count = 0;; ++renewal_count) {
    co_await cluster_.scheduler.Sleep(interval);
    const bool is_granted = hold_deadline_ != kNoDeadline;
    if (is_granted && !IsHeld()) co_return;
    // On a slow link, the lock would expire before the first renewal that follows the grant arrives.
    const bool is_link_fast = set_->GetChannel(replica_index).GetMinRoundTrip() < interval;
    if (!is_granted && is_link_fast && renewal_count >= kMaxWaitingRenewalCount) continue;
    // A holder that reaches only one replica would delay the clients that reach two.
    if (!set_->GetChannel(set_->OrderVoters()[kQuorumSize - 1]).IsResponsive()) continue;
    renewal_time_ = cluster_.scheduler.GetTime();
    set_->GetChannel(replica_index)
        .SendOneWay(RenewLockRequest{request_.key, request_.scope, request_.owner});
  }
}

bool FifoLock::IsHeld() {
  const Duration duration = cluster_.timing.lock_duration + Duration(request_.extra_duration_nanoseconds);
  const TimePoint expiry = std::min(has_hold_limit_ ? hold_deadline_ : kNoDeadline, renewal_time_ + duration);
  return replica_index_ == set_->OrderVoters()[0] && (is_bound_ || !HasSlotMoved()) &&
         cluster_.scheduler.GetTime() < expiry;
}

void FifoLock::Release(std::optional<BallotTransfer> transfer) { SendUnlock(std::move(transfer), {}); }

void FifoLock::FinishBatch(std::string result) {
  MENDFS_CHECK(result.size() <= kMaxBatchResultBytes);
  SendUnlock({}, std::move(result));
}

void FifoLock::SendUnlock(std::optional<BallotTransfer> transfer, std::optional<std::string> batch_result) {
  renewals_.CancelAll();
  hold_deadline_ = kNoDeadline;
  if (const std::optional<size_t> replica_index = std::exchange(replica_index_, std::nullopt)) {
    set_->GetChannel(*replica_index)
        .SendOneWay(UnlockRequest{request_.key, request_.scope, request_.owner, std::move(transfer),
                                  ListSilentServers(cluster_), std::move(batch_result)});
  }
}

}  // namespace mendfs
