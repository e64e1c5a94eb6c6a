// The changes of FileLocks on a contended inode. One client takes a turn for all that make the same change.
#include <algorithm>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "client/locks/file_locks.h"
#include "client/locks/lock_queue.h"
#include "client/session.h"

namespace mendfs {
namespace {

// What a leader tells the followers that it has added to a holder.
struct BatchGrant {
  FileLockRequest request;  // Different requests may have the same scope.
  OperationId holder_id;
  uint32_t renewal_count = 0;
};

// A leader that loses the FIFO lock leaves surplus members, which delay a writer by
// Timing::file_lock_timeout.
LockRequest MakeMemberBatchRequest(Session& session, FileId file_id, OperationId scope) {
  return MakeBatchRequest(MakeInodeKey(file_id), scope, session.proposer.GetId(),
                          session.cluster.timing.failure_silence);
}

}  // namespace

bool FileLocks::CanJoinBatch(FileId file_id, const Holder& holder, const FileLockRequest& request) const {
  // Only this session's own accept can remove its links.
  if (removed_links_.contains(file_id) || holder.has_unresolved_change) return false;
  if (holder.state == LockGrant::State::kHeld)
    return holder.seen_renewal_count && IsCompleteUnlock(request.lock);
  // Unlike an update, a read is not ordered after the releases that this session has begun.
  return request.family != LockFamily::kMapping &&
         std::ranges::none_of(GetHolders(file_id), [](const HolderPointer& other) {
           return other->is_updating && other->state != LockGrant::State::kRequested;
         });
}

Task<FileLocks::Attempt> FileLocks::LockInBatch(FileId file_id, HolderPointer holder,
                                                FileLockRequest request) {
  const OperationId scope = MakeFileLockScope(request, LockScopeType::kAttempt);
  FifoLock lock(session_.cluster, MakeMemberBatchRequest(session_, file_id, scope));
  LockReply reply;
  for (int count = 0; count == 0 || (reply.batch && count < kMaxFollowedBatchCount); ++count) {
    const Result<SnapshotPointer> snapshot =
        co_await session_.reader.Read(MakeInodeKey(file_id), {.only_polls = true});
    if (!HasErrorCode(snapshot, EAGAIN)) CO_RETURN_IF_ERROR(snapshot);
    if (const Inode* inode = snapshot ? (*snapshot)->value.FindInode() : nullptr) {
      const auto conflict =
          FindLockConflict(inode->lock_holders, {session_.proposer.GetId(), holder->holder_id}, request);
      if (conflict) co_return conflict;
    }
    reply = co_await lock.Acquire();
    const auto grant = Decode<BatchGrant>(reply.batch.value_or(BatchOutcome()).result.value_or(""));
    if (!grant || grant->request.family != request.family ||
        Encode(grant->request.lock) != Encode(request.lock))
      continue;
    CountBranch("lock holder joined in a batch");
    CO_ASSIGN_OR_RETURN(LockHolders own_entry, ApplyLockRequest({}, holder->holder_id, request));
    holder->AdoptGrant(grant->holder_id, std::move(own_entry));
    holder->seen_renewal_count = grant->renewal_count;
    co_return std::nullopt;
  }
  std::optional<BatchGrant> grant;
  const auto add_followers = [&](LockHolders& holders, OperationId holder_id) {
    const LockHolder* joined = AddMembers(holders, holder_id, reply.follower_ids);
    grant = joined != nullptr ? std::optional(BatchGrant{request, joined->id, joined->renewal_count})
                              : std::nullopt;
  };
  CO_ASSIGN_OR_RETURN(const std::optional<LockConflict> conflict,
                      co_await ApplyRequest(file_id, holder, request, UpdateMode::kCombined, add_followers));
  if (!conflict && grant) lock.FinishBatch(Encode(*grant));
  co_return conflict;
}

Task<> FileLocks::RenewInBatch(FileId file_id) {
  const std::vector<HolderPointer>& holders = GetHolders(file_id);
  if (holders.empty()) co_return;
  const OperationId joined_id = holders.front()->holder_id;
  const bool has_only_members = std::ranges::all_of(holders, [&](const HolderPointer& holder) {
    return holder->holder_id == joined_id && holder->seen_renewal_count && !holder->has_unresolved_change;
  });
  if (!HasErrorCode(
          co_await Renew(file_id, has_only_members ? UpdateMode::kUnlessContended : UpdateMode::kCombined),
          kIsContended))
    co_return;
  FifoLock lock(session_.cluster, MakeBatchRequest(MakeInodeKey(file_id), MakeRenewalScope(joined_id),
                                                   session_.proposer.GetId()));
  for (int count = 0; count < kMaxFollowedBatchCount; ++count) {
    const LockReply reply = co_await lock.Acquire();
    if (!reply.batch) break;
    if (reply.batch->result) co_return;
  }
  // The leader may have left the holder meanwhile, and then renews nothing for its followers.
  const auto is_member = [&](const HolderPointer& holder) {
    return holder->state == LockGrant::State::kHeld && holder->holder_id == joined_id;
  };
  if (co_await Renew(file_id) && std::ranges::any_of(GetHolders(file_id), is_member)) lock.FinishBatch();
}

// A member that left twice would end the lock of another one. So once a leader may have been told of this
// member, it does nothing further, and at worst stays counted like a dead one.
Task<FileLocks::Attempt> FileLocks::LeaveInBatch(FileId file_id, HolderPointer holder,
                                                 FileLockRequest request) {
  const OperationId joined_id = holder->holder_id;
  holder->state = LockGrant::State::kReleased;
  FifoLock lock(session_.cluster, MakeMemberBatchRequest(session_, file_id, joined_id));
  const std::optional<LockReply> reply = co_await lock.AcquireOnce();
  if (!reply || reply->batch) co_return std::nullopt;
  const auto remove_followers = [&](LockHolders& holders, OperationId /*holder_id*/) {
    for (const ProposerId client_id : reply->follower_ids) RemoveMember(holders, {client_id, joined_id});
  };
  co_return co_await ApplyRequest(file_id, holder, request, UpdateMode::kCombined, remove_followers);
}

}  // namespace mendfs
