#include "client/transaction/intent_decision.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/health/pending_repair.h"
#include "protocol/value_rules.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

std::optional<Receipt> CopyReceipt(const Value& commit, const Intent& intent) {
  const Receipt* receipt = commit.GetEntry().FindReceipt(intent.id);
  return receipt != nullptr ? std::optional(*receipt) : std::nullopt;
}

// REQUIRES: the commit key has no receipt for the intent.
bool IsPermanentlyAborted(const Key& key, const Intent& intent, const Snapshot& commit) {
  if (!IsValidIntent(key, intent)) return true;
  const std::optional<Link>& link = commit.value.GetEntry().link;
  if (intent.required_link_id &&
      (!link || link->id != *intent.required_link_id || link->file_id != GetFileId(key)))
    return true;
  // The fence of a key without a record differs between replicas, so it decides nothing.
  return commit.version.HasRecord() && commit.value.fence >= intent.id.clock;
}

bool HasSetWithoutQuorum(ClusterClient& cluster) {
  for (size_t index = 0; index < cluster.GetSetCount(); ++index) {
    if (cluster.FindSetInUse(index) != nullptr && !cluster.GetSet(index).HasQuorum()) return true;
  }
  return false;
}

// Each operation ahead in the queue may wait for a quorum during its whole turn.
Task<bool> AcquireUnlessInterrupted(Session& session, FifoLock& lock) {
  constexpr Duration kPollInterval = 400ms;
  Signal finished(session.scheduler);
  bool is_finished = false;
  const auto acquire_lock = [&]() -> Task<> {
    co_await lock.Acquire();
    is_finished = true;
    finished.NotifyAll();
  };
  TaskScope acquisition;
  acquisition.Spawn(acquire_lock());
  while (!is_finished && !co_await finished.Wait(session.scheduler.GetTime() + kPollInterval)) {
    const CallContext* call = session.cluster.tracer.calls.FindCurrentCall();
    if (call != nullptr && call->is_interrupted && HasSetWithoutQuorum(session.cluster) &&
        call->is_interrupted())
      break;
  }
  co_return is_finished;
}

}  // namespace

std::optional<Intent> FindBlockingIntent(const Value& value) {
  const Inode* inode = value.FindInode();
  if (!value.intent || inode == nullptr) return value.intent;
  const OperationId id = value.intent->id;
  const auto may_be_guarded = [id](const LockHolder& holder) {
    return holder.id.proposer == id.proposer && holder.id < id;
  };
  const bool is_needed =
      std::ranges::count(inode->link_ids, id) > 0 || std::ranges::any_of(inode->lock_holders, may_be_guarded);
  return is_needed ? value.intent : std::nullopt;
}

Task<Result<std::optional<Receipt>>> FenceIntent(Session& session, const Intent& intent) {
  CountBranch("intent fenced");
  std::optional<Receipt> receipt;
  CO_RETURN_IF_ERROR(co_await session.proposer.Update(intent.commit_key, [&](Proposal& proposal) -> Result<> {
    receipt = CopyReceipt(proposal.GetValue(), intent);
    if (!receipt) proposal.Modify().fence = std::max(proposal.GetValue().fence, intent.id.clock);
    return {};
  }));
  co_return receipt;
}

FencePolicy ChooseFencePolicy(const Intent& intent, std::optional<OperationId> own_id) {
  return own_id && *own_id < intent.id ? FencePolicy::kFenceAtOnce : FencePolicy::kWaitForOwner;
}

namespace {

// Polls with reads, which take no turn in a FIFO lock and therefore do not delay the owner.
Task<Result<std::optional<Receipt>>> FindOutcome(Session& session, const Key& key, const Intent& intent,
                                                 FencePolicy policy) {
  LogicalClock& clock = session.cluster.clock;
  clock.Observe(intent.id.clock);
  for (Retry retry(session.cluster);;) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer commit, co_await session.reader.Read(intent.commit_key));
    std::optional<Receipt> receipt = CopyReceipt(commit->value, intent);
    if (receipt || IsPermanentlyAborted(key, intent, *commit)) co_return receipt;
    // A fence also aborts the older operations on the commit key, so none is raised for a settled intent.
    CO_ASSIGN_OR_RETURN(const SnapshotPointer current, co_await session.reader.Read(key));
    if (!current->value.intent || current->value.intent->id != intent.id) co_return std::nullopt;
    if (policy == FencePolicy::kFenceAtOnce) break;
    const Duration remaining_time =
        session.cluster.peak_delay.ExtendTimeout(session.cluster.timing.lock_duration) -
        clock.GetAge(intent.id.clock);
    if (remaining_time > Duration::zero() && co_await retry.BackOff(remaining_time)) continue;
    if (policy == FencePolicy::kIgnoreOwner) {
      if (!session.proposer.HasRecentlyUsed(intent.commit_key)) break;
      // The fence would join a round of this session that is already queued, and overtake a waiting commit.
      CO_RETURN_IF_ERROR(MarkNotApplied(
          co_await session.proposer.Update(intent.commit_key, [](Proposal&) { return Result<>(); })));
      policy = FencePolicy::kFenceAtOnce;
      continue;
    }
    FifoLock owner_lock(session.cluster, {.key = intent.commit_key, .scope = intent.id, .only_waits = true});
    if ((co_await owner_lock.Acquire()).has_waited) CountBranch("waited for the owner of an intent");
    policy = FencePolicy::kFenceAtOnce;
  }
  co_return MarkNotApplied(co_await FenceIntent(session, intent));
}

// The set of the commit key may have lost the receipt, after the file had got a further name. The abort then
// revives a name, or erases a link, on a set that awaits no repair itself.
Task<Result<>> RecordPossibleCommit(Session& session, const Key& key, const Intent& intent) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer current, co_await session.reader.Read(key));
  const Value& value = current->value;
  const std::optional<Link>& link = value.GetEntry().link;
  if (!value.intent || value.intent->id != intent.id || (!link && value.FindInode() == nullptr)) co_return {};
  CountBranch("abort of a possibly lost commit recorded");
  const Key inode_key = link ? MakeInodeKey(link->file_id) : key;
  co_return MarkNotApplied(co_await session.proposer.Update(inode_key, [&](Proposal& proposal) -> Result<> {
    RecordRevivedName(session, proposal, intent.commit_key);
    return {};
  }));
}

}  // namespace

Task<Result<std::optional<Receipt>>> DecideIntent(Session& session, const Key& key, const Intent& intent,
                                                  FencePolicy policy) {
  CO_ASSIGN_OR_RETURN(std::optional<Receipt> receipt, co_await FindOutcome(session, key, intent, policy));
  if (!receipt && MayBeRevivedName(session, intent.commit_key) &&
      IsEnabled(SafetyRule::kRenameRecordsRecoveredSource))
    CO_RETURN_IF_ERROR(co_await RecordPossibleCommit(session, key, intent));
  co_return receipt;
}

Task<std::unique_ptr<FifoLock>> WaitInOperationQueue(Session& session, Key key) {
  auto lock = std::make_unique<FifoLock>(session.cluster, LockRequest{std::move(key), kOperationLockScope});
  if (!session.cluster.timing.WaitsForOutages()) {
    co_await lock->Acquire();
  } else if (!co_await AcquireUnlessInterrupted(session, *lock)) {
    lock->Release();
  }
  co_return lock;
}

std::unique_ptr<FifoLock> ProtectIntent(Session& session, const Intent& intent) {
  auto lock = std::make_unique<FifoLock>(session.cluster, LockRequest{intent.commit_key, intent.id});
  lock->StartAcquire();
  return lock;
}

}  // namespace mendfs
