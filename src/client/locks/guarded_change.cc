#include "client/locks/guarded_change.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/task_group.h"
#include "client/transaction/materialize.h"
#include "client/transaction/settle.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentIntentCount = 256;

using LockFencesByKey = std::map<Key, LockFence>;

// Adds `inode_key` to `shared_keys` if the inode has a POSIX lock that `fence` lacks.
Task<Result<>> PlaceLockIntent(Session& session, const Key& inode_key, const LockFence& fence,
                               const Intent& intent, std::set<Key>& shared_keys) {
  LockFence evicted;
  const auto is_other_holder = [&](const LockHolder& holder) {
    return holder.family == LockFamily::kFcntl &&
           std::ranges::count(fence.grants, holder.id, &LockGrant::holder_id) == 0;
  };
  const Result<> result = co_await PlaceIntent(session, inode_key, intent, [&](Proposal& proposal) {
    const Inode* inode = proposal.GetValue().FindInode();
    evicted = inode != nullptr ? fence.FindEvictedGrants(*inode) : fence;
    if (inode != nullptr && std::ranges::any_of(inode->lock_holders, is_other_holder))
      shared_keys.insert(inode_key);
    return MakeResult(evicted.grants.empty() && fence.CheckKnownState() ? 0 : ESTALE);
  });
  if (!HasErrorCode(result, ESTALE)) co_return result;
  evicted.MarkGrantsLost();
  co_return fence.CheckKnownState();
}

// `shared_keys` are those of the inodes on which the earlier attempts have found other holders.
Task<Result<>> AttemptChange(Session& session, Credentials& credentials, const LockFencesByKey& fences,
                             const Key& key, absl::FunctionRef<Task<Result<>>()> change,
                             std::set<Key>& shared_keys) {
  // An intent whose commit key is unreachable would keep the locks from being evicted.
  CO_RETURN_IF_ERROR(co_await session.cluster.WaitForQuorum(key));
  // An inode has one intent, so the holders of its ranges and their threads would fence each other.
  std::vector<std::unique_ptr<FifoLock>> queue_locks;
  for (const Key& queue_key : shared_keys.empty() ? std::set{fences.begin()->first} : shared_keys)
    queue_locks.push_back(co_await WaitInOperationQueue(session, queue_key));
  const Intent intent{session.proposer.MakeOperationId(), key};
  const auto protection = ProtectIntent(session, intent);
  std::vector<Key> intent_keys;
  TaskGroup placements(session.scheduler);
  for (const auto& [inode_key, fence] : fences) {
    intent_keys.push_back(inode_key);
    placements.Spawn(PlaceLockIntent(session, inode_key, fence, intent, shared_keys));
    co_await placements.WaitUntilBelow(kMaxConcurrentIntentCount);
    if (placements.HasFailed()) break;
  }
  Result<> result = co_await placements.Join();
  if (result) {
    credentials.lock_intent_clock = intent.id.clock;
    result = co_await change();
    credentials.lock_intent_clock.reset();
    // The change may still take effect, until the servers or an eviction fence the intents.
    if (HasErrorCode(result, EIO)) co_return result;
  }
  co_await WithdrawIntents(session, intent_keys, intent.id);
  co_return result;
}

}  // namespace

Task<Result<>> ApplyGuardedChange(Session& session, Credentials& credentials, std::vector<LockGuard> guards,
                                  Key key, absl::FunctionRef<Task<Result<>>()> change) {
  if (guards.empty()) co_return co_await change();
  LockFencesByKey fences;
  for (const LockGuard& guard : guards) fences[MakeInodeKey(guard.file_id)].grants.push_back(guard.grant);
  for (const auto& [inode_key, fence] : fences) CO_RETURN_IF_ERROR(fence.CheckKnownState());
  // A fence on the key of an inode that is not stored yet would delete the file.
  if (GetKind(key) == KeyKind::kInode)
    CO_RETURN_IF_ERROR(co_await MaterializeLocalCreation(session, GetFileId(key)));
  std::set<Key> shared_keys;
  co_return co_await RetryWhile(session.cluster, kIsLockIntentFenced, [&] {
    return AttemptChange(session, credentials, fences, key, change, shared_keys);
  });
}

Result<> CheckLockIntent(const Credentials& credentials, const Proposal& proposal) {
  const std::optional<Clock>& clock = credentials.lock_intent_clock;
  return MakeResult(clock && proposal.GetValue().fence >= *clock ? kIsLockIntentFenced : 0);
}

}  // namespace mendfs
