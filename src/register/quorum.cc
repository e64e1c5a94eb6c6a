#include "register/quorum.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

constexpr int kFirstBusyDelayFactor = 4;  // Of the hedge delay.
constexpr int kRenewalsPerPromiseLifetime = 4;

// After a refusal, a new ballot is faster than a last replica that waits for a lease to expire.
Task<bool> GatherVotes(Call<AcceptRequest>& call, GatherPlan plan, ClusterClient& cluster, const Key& key,
                       Ballot ballot) {
  const TimePoint start_time = cluster.scheduler.GetTime();
  const Duration renewal_interval = cluster.timing.promise_lifetime / kRenewalsPerPromiseLifetime;
  TimePoint renewal_time = start_time + renewal_interval;
  TimePoint deadline = kNoDeadline;
  co_await call.Gather(plan, [&] {
    const size_t vote_count = call.CountStatus(Status::kOk);
    if (vote_count >= kQuorumSize) return true;
    const TimePoint now = cluster.scheduler.GetTime();
    // A replica would refuse every accept whose transfer outlasts its promise.
    if (now >= renewal_time) {
      renewal_time = now + renewal_interval;
      call.SendBesideTransfers(ReadRequest{.key = key, .ballot = ballot});
    }
    if (vote_count + call.CountStatus(Status::kPreempted) < kQuorumSize) return false;
    deadline = std::min(deadline, now + 2 * (now - start_time) + cluster.timing.hedge_delay);
    return now >= deadline;
  });
  co_return call.CountStatus(Status::kOk) >= kQuorumSize;
}

}  // namespace

BasePromise FindBase(const ReadReplies& replies) {
  BasePromise base;
  size_t promise_count = 0;
  for (const auto& reply : replies) {
    if (!reply || !reply->is_promised) continue;
    ++promise_count;
    base.horizon = std::max(base.horizon, reply->horizon);
    if (base.reply != nullptr && reply->record.version == base.reply->record.version) {
      base.is_chosen = true;
    } else if (base.reply == nullptr || (reply->record.version > base.reply->record.version &&
                                         IsEnabled(SafetyRule::kContinueFromHigherVersion))) {
      base.reply = &*reply;
      base.is_chosen = reply->is_chosen;
    }
  }
  return promise_count >= kQuorumSize ? base : BasePromise{};
}

// Sends the same accept again while a quorum fails only for busy replicas. A new round would add a rewrite of
// the blobs to their load.
Task<bool> GatherAcceptances(Call<AcceptRequest>& call, GatherPlan plan, ClusterClient& cluster,
                             const Key& key, Ballot ballot) {
  for (Duration delay = kFirstBusyDelayFactor * cluster.timing.hedge_delay;
       !co_await GatherVotes(call, plan, cluster, key, ballot); delay *= 2) {
    if (call.CountStatus(Status::kOk) + call.CountStatus(Status::kBusy) < kQuorumSize ||
        call.IsRedirected() || call.GetParkedCount() > 0 || delay > cluster.timing.round_timeout) {
      co_return false;
    }
    co_await cluster.scheduler.Sleep(delay / 2 + cluster.scheduler.DrawDuration(delay / 2));
    CountBranch("accept sent again to busy replicas");
    call.ResetBusyReplicas();
  }
  co_return true;
}

}  // namespace mendfs
