#include "client/locks/lock_eviction.h"

#include <algorithm>
#include <iterator>
#include <set>

#include "base/logger.h"
#include "base/test_hooks.h"
#include "client/inodes.h"
#include "client/transaction/settle.h"
#include "cluster/quorum_clock.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

auto MatchRenewals(const LockHolders& holders) {
  return [&holders](const LockHolder& holder) {
    return std::ranges::count(holders, holder.GetRenewal(), &LockHolder::GetRenewal) > 0;
  };
}

size_t CountUnrenewedHolders(const Proposal& proposal, const LockHolders& holders) {
  const Inode* inode = proposal.GetValue().FindInode();
  return inode != nullptr ? std::ranges::count_if(inode->lock_holders, MatchRenewals(holders)) : 0;
}

// A mapping lock takes its client's other holders with it, which would tell a successor that it is in use.
void EraseHolders(LockHolders& stored, const LockHolders& evicted) {
  const auto is_evicted = MatchRenewals(evicted);
  std::set<ProposerId> mapping_client_ids;
  for (const LockHolder& holder : stored) {
    if (holder.family == LockFamily::kMapping && is_evicted(holder))
      mapping_client_ids.insert(holder.id.proposer);
  }
  std::erase_if(stored, [&](const LockHolder& holder) {
    return is_evicted(holder) ||
           (mapping_client_ids.contains(holder.id.proposer) && holder.foreign_count == 0);
  });
}

// Each write of this client proves that the suspects could have written too. Returns true at the timeout.
Task<bool> WaitForSilence(Session& session, const Key& inode_key, const LockHolders& suspects,
                          absl::FunctionRef<bool()> is_interrupted) {
  CountBranch("contender measures the silence of a lock holder");
  const Timing& timing = session.cluster.timing;
  const TimePoint wait_start = session.scheduler.GetTime();
  QuorumClock clock(timing, wait_start);
  while (!is_interrupted() && session.scheduler.GetTime() - wait_start < 2 * timing.file_lock_timeout) {
    const TimePoint start_time = session.scheduler.GetTime();
    size_t silent_count = 0;
    const Result<> result = co_await session.proposer.Update(inode_key, [&](Proposal& proposal) -> Result<> {
      silent_count = CountUnrenewedHolders(proposal, suspects);
      if (silent_count > 0) proposal.Modify();
      return {};
    });
    if (!result || silent_count == 0) co_return false;
    clock.RecordEvidence(start_time, session.scheduler.GetTime());
    if (clock.GetElapsedSince(wait_start) >= timing.file_lock_timeout) co_return true;
    co_await session.scheduler.SleepUntil(start_time + clock.GetEvidenceInterval() / 4);
  }
  co_return false;
}

}  // namespace

Task<Result<bool>> EvictHolders(Session& session, Key inode_key, LockHolders holders) {
  size_t evicted_count = 0;
  std::optional<Intent> intent;
  // A replica's record may be outdated, so only the chosen value decides whether a holder has renewed.
  const auto evict = [&](Proposal& proposal) -> Result<> {
    evicted_count = CountUnrenewedHolders(proposal, holders);
    if (evicted_count == 0) return {};
    // The intent may announce a change of another file under the lock. See client/locks/guarded_change.h.
    intent = proposal.GetValue().intent;
    const auto owns_intent = [&](const LockHolder& holder) {
      return holder.id.proposer == intent->id.proposer;
    };
    if (intent && std::ranges::any_of(holders, owns_intent)) return MakeError(EAGAIN);
    EraseHolders(ModifyInode(proposal).lock_holders, holders);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await RetryWhile(session.cluster, EAGAIN, [&]() -> Task<Result<>> {
    const Result<> result = co_await session.proposer.Update(inode_key, evict);
    if (HasErrorCode(result, EAGAIN) && intent)
      CO_RETURN_IF_ERROR(co_await ResolveIntent(session, inode_key, *intent, FencePolicy::kFenceAtOnce));
    co_return result;
  }));
  if (evicted_count == 0) co_return false;
  CountBranch("lock holder evicted");
  GetLogger().info("evicted {} expired lock holders from {}", evicted_count, FormatKey(inode_key));
  co_return true;
}

Task<bool> EvictSilentHolders(Session& session, FileId file_id,
                              absl::FunctionRef<bool(const LockHolder&)> is_obstacle,
                              absl::FunctionRef<bool()> is_interrupted) {
  const Key key = MakeInodeKey(file_id);
  ReplicaSet& set = session.cluster.GetSetOfKey(key);
  SilentHolders silent;
  {
    Call call(set, FindSilentHoldersRequest{key});
    co_await call.GatherQuorum({.order = set.OrderVoters()});
    for (const std::optional<SilentHolders>& reply : call.replies) {
      if (!reply) continue;
      std::ranges::copy_if(reply->expired, std::back_inserter(silent.expired), is_obstacle);
      std::ranges::copy_if(reply->suspected, std::back_inserter(silent.suspected), is_obstacle);
    }
  }
  if (!silent.expired.empty() && co_await EvictHolders(session, key, silent.expired) == true) co_return true;
  if (silent.suspected.empty() || !co_await WaitForSilence(session, key, silent.suspected, is_interrupted))
    co_return false;
  co_return co_await EvictHolders(session, key, silent.suspected) == true;
}

}  // namespace mendfs
