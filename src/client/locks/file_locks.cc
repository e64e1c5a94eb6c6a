#include "client/locks/file_locks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/inodes.h"
#include "client/locks/deadlock_search.h"
#include "client/locks/lock_eviction.h"
#include "client/locks/lock_queue.h"
#include "client/transaction/settle.h"
#include "protocol/limits.h"

namespace mendfs {
namespace {

using State = LockGrant::State;

// Fractions of Timing::file_lock_timeout.
constexpr int kRenewalDivisor = 5;
constexpr int kRenewalJitterDivisor = 20;
// A member skips its renewal after one by another, which may be as old as its previous check. Two intervals
// between checks, and the jitter, must therefore fit into the interval of a renewal.
constexpr int kMemberChecksPerRenewal = 3;
constexpr int kClosingMarkDivisor = 100;
constexpr int kClosingWaitDivisor = 10;
constexpr int kRecoveryWaitDivisor = 5;
constexpr int kEvictionAttemptDivisor = 10;
constexpr int kFirstEvictionAttemptDivisor = 100;
constexpr int kMaxUnknownOutcomeCount = 3;
// All members of a holder may leave at once, and must fit into kMaxLockHolderCount.
constexpr uint32_t kMaxLeavingMemberCount = 32;
constexpr size_t kMaxSeenLockedCount = 16384;

// Even a non-blocking request waits, for a bounded time, for a release that may be under way.
bool ShouldWaitForRelease(const Session& session, const LockConflict& conflict, TimePoint wait_start) {
  const Duration timeout = session.cluster.timing.file_lock_timeout / kClosingWaitDivisor;
  return conflict.close_state != CloseState::kOpen && session.scheduler.GetTime() - wait_start < timeout;
}

// A close during an outage returns before it has marked or released its locks, which follows the recovery.
bool MayHaveDelayedRelease(Session& session, FileId file_id) {
  const TimePoint recovery_time =
      session.cluster.GetSetOfKey(MakeInodeKey(file_id)).GetProber().GetRecoveryTime();
  return recovery_time >
         session.scheduler.GetTime() - session.cluster.timing.file_lock_timeout / kRecoveryWaitDivisor;
}

Duration GetClosingMarkDuration(const Session& session) {
  return session.cluster.timing.file_lock_timeout / kClosingMarkDivisor;
}

// True if `request` unlocks or downgrades a byte that `own_entry` has locked.
bool WeakensLocks(const LockHolders& own_entry, const RangeLock& request) {
  const auto is_weakened = [&](const RangeLock& held) {
    return held.range.Overlaps(request.range) && request.mode != held.mode &&
           request.mode != LockMode::kExclusive;
  };
  return !own_entry.empty() && std::ranges::any_of(own_entry.front().locks, is_weakened);
}

// True if `request` locks no byte that `own_entry` has not locked.
bool AddsNoLock(const LockHolders& own_entry, const RangeLock& request) {
  if (request.mode != LockMode::kShared) return request.mode == LockMode::kUnlocked;
  uint64_t locked_end = request.range.begin;
  for (const LockHolder& entry : own_entry) {
    for (const RangeLock& held : entry.locks) {
      if (held.range.begin <= locked_end) locked_end = std::max(locked_end, held.range.end);
    }
  }
  return locked_end >= request.range.end;
}

// The exclusive ranges that `request` would downgrade, if it also adds bytes.
std::vector<RangeLock> ListDowngradesBesideAddition(const LockHolders& own_entry, const RangeLock& request) {
  std::vector<RangeLock> locks;
  if (!WeakensLocks(own_entry, request) || AddsNoLock(own_entry, request)) return locks;
  std::ranges::copy_if(own_entry.front().locks, std::back_inserter(locks), [&](const RangeLock& held) {
    return held.mode == LockMode::kExclusive && held.range.Overlaps(request.range);
  });
  return locks;
}

Result<> RestoreLocks(LockHolders& holders, OperationId holder_id, const std::vector<RangeLock>& locks) {
  for (const RangeLock& lock : locks) {
    ASSIGN_OR_RETURN(holders, ApplyLockRequest(std::move(holders), holder_id, {.lock = lock}));
  }
  return {};
}

// A member's renewals also keep the lock of a dead member, so it leaves once there is room for further
// holders.
bool ShouldMembersLeave(const LockHolders& holders, const LockHolder& holder) {
  return holder.joined_count > 0 && holder.joined_count < kMaxLeavingMemberCount &&
         holders.size() < kMaxSeparateHolderCount;
}

struct LockChange {
  std::optional<LockConflict> conflict;
  std::optional<LockHolders> holders;  // Empty if they stay as they are.
  OperationId holder_id;               // Of the requester, afterwards.
  std::optional<uint32_t> joined_renewal_count;
};

// `new_id` is empty if the requester holds nothing.
Result<LockChange> PlanLockChange(LockHolders holders, const LockRequester& requester,
                                  std::optional<OperationId> new_id, const FileLockRequest& request) {
  LockChange change{.holder_id = requester.holder_id};
  // A member leaves even if it must wait. Otherwise it would keep renewing the lock of a dead member.
  const bool has_left = new_id && LeaveHolder(holders, requester, *new_id, request.process_id);
  if (has_left) change.holder_id = *new_id;
  change.conflict = FindLockConflict(holders, {requester.client_id, change.holder_id}, request);
  if (change.conflict && !has_left) return change;
  if (const LockHolder* joined = new_id ? nullptr : JoinHolder(holders, requester.client_id, request)) {
    change.holder_id = joined->id;
    change.joined_renewal_count = joined->renewal_count;
    change.holders = std::move(holders);
    return change;
  }
  // Unlocking no byte only checks the limits.
  const FileLockRequest applied = change.conflict ? FileLockRequest{.lock = {.range = {0, 0}}} : request;
  ASSIGN_OR_RETURN(change.holders, ApplyLockRequest(std::move(holders), change.holder_id, applied));
  return change;
}

}  // namespace

void FileLocks::Holder::AdoptGrant(OperationId id, LockHolders entry) {
  holder_id = id;
  own_entry = std::move(entry);
  for (LockHolder& each : own_entry) each.id = id;
  // Only a held grant is renewed, so whatever a failed change leaves in the inode is evicted.
  if (state == State::kRequested && !own_entry.empty()) state = State::kHeld;
}

void FileLocks::Holder::DeferRelease(const FileLockRequest& request) {
  CountBranch("release of a range deferred");
  pending_releases.push_back(request);
  // The entry of a held grant is never empty, so the last range stays until the inode has the release.
  const Result<LockHolders> remaining = ApplyLockRequest(own_entry, holder_id, request);
  if (remaining && !remaining->empty()) own_entry = *remaining;
}

void FileLocks::Holder::AdoptEntry(const LockHolder& entry) {
  CountBranch("unknown outcome of a lock change resolved");
  if (std::exchange(holder_id, entry.id) != entry.id) seen_renewal_count.reset();
  own_entry.front().id = entry.id;
  own_entry.front().locks = entry.locks;
  next_holder_id.reset();
  has_unresolved_change = false;
  for (const FileLockRequest& request : std::exchange(pending_releases, {})) DeferRelease(request);
}

FileLocks::FileLocks(Session& session) : session_(session), update_finished_(session.scheduler) {}

const std::vector<FileLocks::HolderPointer>& FileLocks::GetHolders(FileId file_id) const {
  static const std::vector<HolderPointer> kNoHolders;
  const auto file = holders_by_file_.find(file_id);
  return file != holders_by_file_.end() ? file->second : kNoHolders;
}

FileLocks::HolderPointer FileLocks::FindHolder(const LockCaller& caller, LockFamily family) const {
  for (const HolderPointer& holder : GetHolders(caller.file_id)) {
    if (holder->family == family && holder->owner_id == caller.owner_id) return holder;
  }
  return nullptr;
}

LockRequester FileLocks::MakeRequester(const LockCaller& caller, LockFamily family) const {
  const HolderPointer holder = FindHolder(caller, family);
  return {session_.proposer.GetId(), holder ? holder->holder_id : OperationId()};
}

uint32_t FileLocks::FindProcessId(const LockCaller& caller, const LockConflict& conflict) const {
  for (const HolderPointer& holder : GetHolders(caller.file_id)) {
    if (holder->holder_id == conflict.holder_id && holder->owner_id != caller.owner_id &&
        !holder->own_entry.empty())
      return holder->own_entry.front().process_id;
  }
  return 0;
}

bool FileLocks::HasCommonConflicts(const LockCaller& caller, const FileLockRequest& request) const {
  const auto is_exempt = [&](const HolderPointer& holder) {
    return holder->owner_id == caller.owner_id || holder->family == LockFamily::kMapping;
  };
  return request.family != LockFamily::kMapping &&
         std::ranges::none_of(GetHolders(caller.file_id), is_exempt);
}

void FileLocks::DropUnusedHolders(FileId file_id) {
  const auto file = holders_by_file_.find(file_id);
  if (file == holders_by_file_.end()) return;
  std::erase_if(file->second, [](const HolderPointer& holder) {
    const bool fails_io = holder->state == State::kLost && !holder->description_ids.empty();
    return !holder->is_updating && holder->state != State::kHeld && !fails_io;
  });
  if (!file->second.empty()) return;
  holders_by_file_.erase(file);
  removed_links_.erase(file_id);
}

void FileLocks::EraseAbandonedHolders(FileId file_id, LockHolders& entries) const {
  std::erase_if(entries, [&](const LockHolder& entry) {
    const auto has_entry = [&](const HolderPointer& holder) {
      return holder->holder_id == entry.id || holder->next_holder_id == entry.id;
    };
    return entry.id.proposer == session_.proposer.GetId() && !entry.HasBeenJoined() &&
           std::ranges::none_of(GetHolders(file_id), has_entry);
  });
}

void FileLocks::RecordRemovedLink(const Receipt& receipt) {
  if (!receipt.displaced_link) return;
  const FileId file_id = receipt.displaced_link->file_id;
  if (!holders_by_file_.contains(file_id)) return;
  session_.open_files.ReportIfOpen(file_id);
  removed_links_[file_id][receipt.id] = receipt;
}

void FileLocks::MarkSeenLocked(FileId file_id) {
  const TimePoint now = session_.scheduler.GetTime();
  seen_locked_files_.Evict(now, session_.cluster.timing.operation_timeout, kMaxSeenLockedCount,
                           kEvictionsPerUse);
  seen_locked_files_.Touch(MakeInodeKey(file_id), now);
}

bool FileLocks::WasSeenLocked(FileId file_id) {
  return seen_locked_files_.GetSize() > 0 && seen_locked_files_.Find(MakeInodeKey(file_id)) != nullptr;
}

Task<Result<>> FileLocks::UpdateLockedInode(FileId file_id,
                                            absl::FunctionRef<Result<>(Proposal&, const Inode&)> mutator,
                                            LockFence fence, UpdateMode mode) {
  std::map<OperationId, Receipt> applied_links;
  const auto update = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    RETURN_IF_ERROR(mutator(proposal, inode));
    if (const auto links = removed_links_.find(file_id); links != removed_links_.end())
      applied_links = links->second;
    for (const auto& [id, receipt] : applied_links) {
      if (receipt.displaced_link) EraseLink(session_, proposal, *receipt.displaced_link, receipt);
    }
    return {};
  };
  CO_RETURN_IF_ERROR(co_await UpdateInodeInMode(session_, file_id, update, std::move(fence), mode));
  if (const auto links = removed_links_.find(file_id); links != removed_links_.end()) {
    for (const auto& [id, receipt] : applied_links) links->second.erase(id);
  }
  co_return {};
}

LockHolders FileLocks::ListOwnHolders(FileId file_id) const {
  LockHolders entries;
  for (const HolderPointer& holder : GetHolders(file_id)) {
    if (holder->state == State::kHeld) std::ranges::copy(holder->own_entry, std::back_inserter(entries));
  }
  return entries;
}

std::vector<RangeLock> FileLocks::ListRanges(const LockCaller& caller, LockFamily family) const {
  const HolderPointer holder = FindHolder(caller, family);
  return holder && !holder->own_entry.empty() ? holder->own_entry.front().locks : std::vector<RangeLock>();
}

Task<> FileLocks::RevertLock(LockCaller caller, FileLockRequest request,
                             std::vector<RangeLock> previous_ranges) {
  if (previous_ranges.empty()) co_return co_await ReleaseOwner(caller, request.family);
  const HolderPointer holder = FindHolder(caller, request.family);
  while (holder && holder->is_updating) co_await update_finished_.Wait();
  if (!holder || holder->state != State::kHeld) co_return;
  const auto [begin, end] = request.lock.range;
  const auto release = [&](LockMode mode, ByteRange range) {
    const RangeLock lock{mode, {std::max(range.begin, begin), std::min(range.end, end)}};
    if (lock.range.begin < lock.range.end && WeakensLocks(holder->own_entry, lock) &&
        AddsNoLock(holder->own_entry, lock))
      holder->DeferRelease({request.family, lock, request.process_id});
  };
  uint64_t gap_begin = 0;
  for (const RangeLock& previous : previous_ranges) {
    release(LockMode::kUnlocked, {std::exchange(gap_begin, previous.range.end), previous.range.begin});
    release(previous.mode, previous.range);
  }
  release(LockMode::kUnlocked, {gap_begin, end});
  co_await FinishPendingReleases(caller.file_id);
}

LockFence FileLocks::MakeFence(const LockCaller& caller) const {
  LockFence fence;
  for (const HolderPointer& holder : GetHolders(caller.file_id)) {
    const bool applies =
        holder->owner_id == caller.owner_id || holder->description_ids.contains(caller.description_id);
    if (applies && holder->state != State::kRequested) fence.grants.push_back(holder);
  }
  return fence;
}

Task<Result<>> FileLocks::SetLock(LockCaller caller, FileLockRequest request,
                                  absl::FunctionRef<Result<>()> check_may_wait,
                                  std::function<bool()> is_owned_by_process) {
  if (IsCompleteUnlock(request.lock)) {
    co_await ReleaseOwner(caller, request.family);
    co_return {};
  }
  const TimePoint wait_start = session_.scheduler.GetTime();
  const auto is_interrupted = [&] {
    const Result<> may_wait = check_may_wait();
    return !may_wait && may_wait.error().code != EAGAIN;
  };
  // Only a blocking POSIX request can be part of a deadlock.
  const bool can_deadlock = is_owned_by_process != nullptr;
  const LockWaiters::WaiterId waiter_id =
      waiters_.Add({caller, request, is_interrupted, std::move(is_owned_by_process)});
  const absl::Cleanup remove_waiter = [&] { waiters_.Remove(waiter_id); };
  int unknown_outcome_count = 0;
  std::optional<TraceSpan> lock_wait;
  LockQueue queue(session_, queues_, caller.file_id, request);
  DeadlockSearch deadlock_search(session_);
  while (true) {
    const Attempt attempt = co_await TrySetLock(caller, request);
    // Among thousands of readers, one that loses its turn may find no trace of its outcome. What it may have
    // left in the inode does not conflict with a second attempt, and expires like the lock of a dead client.
    if (HasErrorCode(attempt, EIO) && request.lock.mode == LockMode::kShared &&
        MakeFence(caller).grants.empty() && ++unknown_outcome_count < kMaxUnknownOutcomeCount)
      continue;
    if (HasErrorCode(attempt, ENOLCK) &&
        co_await EvictSilentHolders(
            session_, caller.file_id, [](const LockHolder&) { return true; }, is_interrupted))
      continue;
    CO_ASSIGN_OR_RETURN(std::optional<LockConflict> conflict, attempt);
    if (!conflict) co_return {};
    if (!lock_wait) lock_wait.emplace(session_.cluster.tracer, "file lock wait", TraceSpan::ExcludedWait());
    // As on Linux, a flock conversion gives up the old lock, so that two upgrades cannot deadlock.
    if (request.family == LockFamily::kFlock) co_await ReleaseOwner(caller, request.family);
    // Most waits are short, and need not ask the servers whether the holder is silent.
    const Duration timeout = session_.cluster.timing.file_lock_timeout;
    TimePoint eviction_time = session_.scheduler.GetTime() + timeout / kFirstEvictionAttemptDivisor;
    // A waiter polls by reading, which does not preempt the ballot of the holder's writes.
    for (bool has_polled = true; conflict;) {
      if (can_deadlock && IsDeadlocked(waiter_id, deadlock_search))
        co_return MakeError(EDEADLK, "the holder of the lock waits for a lock of the caller");
      Result<> may_wait =
          ShouldWaitForRelease(session_, *conflict, wait_start) ? Result<>() : check_may_wait();
      if (HasErrorCode(may_wait, EAGAIN) && MayHaveDelayedRelease(session_, caller.file_id)) may_wait = {};
      const bool is_non_blocking = HasErrorCode(may_wait, EAGAIN) || request.family == LockFamily::kMapping;
      if (is_non_blocking || (has_polled && session_.scheduler.GetTime() >= eviction_time)) {
        if (co_await EvictConflictingHolders(caller, request, is_interrupted)) {
          // The caller may have tested the file's locks while the evicted mount still used its mapping.
          if (conflict->is_mapping && request.family == LockFamily::kFcntl) CO_RETURN_IF_ERROR(may_wait);
          break;
        }
        eviction_time = session_.scheduler.GetTime() + timeout / kEvictionAttemptDivisor;
      }
      CO_RETURN_IF_ERROR(may_wait);
      has_polled = co_await queue.WaitForPoll(check_may_wait() && HasCommonConflicts(caller, request));
      if (!has_polled) continue;
      CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session_, caller.file_id));
      conflict = FindLockConflict(inode->lock_holders, MakeRequester(caller, request.family), request);
    }
    queue.ReportRelease();
  }
}

Task<bool> FileLocks::EvictConflictingHolders(LockCaller caller, FileLockRequest request,
                                              absl::FunctionRef<bool()> is_interrupted) {
  const auto is_conflicting = [&](const LockHolder& holder) {
    return FindLockConflict({holder}, MakeRequester(caller, request.family), request).has_value();
  };
  co_return co_await EvictSilentHolders(session_, caller.file_id, is_conflicting, is_interrupted);
}

Task<FileLocks::Attempt> FileLocks::FindConflict(LockCaller caller, FileLockRequest request) {
  const auto find_conflict = [&]() -> Task<Attempt> {
    std::optional<LockConflict> conflict;
    // Unlike a read, an update is ordered after the releases that this session has begun.
    CO_RETURN_IF_ERROR(co_await UpdateInode(session_, caller.file_id, [&](Proposal&, const Inode& inode) {
      conflict = FindLockConflict(inode.lock_holders, MakeRequester(caller, request.family), request);
      return Result<>();
    }));
    if (conflict) conflict->process_id = FindProcessId(caller, *conflict);
    co_return conflict;
  };
  for (const TimePoint wait_start = session_.scheduler.GetTime();;) {
    CO_ASSIGN_OR_RETURN(const std::optional<LockConflict> conflict,
                        co_await WaitForClosingHolders(find_conflict));
    if (conflict && MayHaveDelayedRelease(session_, caller.file_id)) {
      co_await session_.scheduler.Sleep(DrawPollInterval(session_, wait_start));
    } else if (!conflict || !co_await EvictConflictingHolders(caller, request, [] { return false; })) {
      co_return conflict;
    }
  }
}

Task<FileLocks::Attempt> FileLocks::WaitForClosingHolders(absl::FunctionRef<Task<Attempt>()> attempt) {
  const TimePoint wait_start = session_.scheduler.GetTime();

  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<LockConflict> conflict, co_await attempt());
    if (!conflict || !ShouldWaitForRelease(session_, *conflict, wait_start)) co_return conflict;
    co_await session_.scheduler.Sleep(DrawPollInterval(session_, wait_start));
  }
}

Task<FileLocks::Attempt> FileLocks::TrySetLock(LockCaller caller, FileLockRequest request) {
  // RecordRemovedLink covers only the unlinks that follow.
  if (GetHolders(caller.file_id).empty()) co_await session_.settle_queue.Flush(caller.file_id);
  HolderPointer holder = FindHolder(caller, request.family);
  OutageWait outage(session_.cluster, MakeInodeKey(caller.file_id), update_finished_);
  while (holder && holder->is_updating) {
    CO_RETURN_IF_ERROR(outage.CheckRefusal());
    co_await update_finished_.Wait();
    holder = FindHolder(caller, request.family);
  }
  CO_RETURN_IF_ERROR(MakeFence(caller).CheckKnownState());
  if (!holder) {
    if (request.lock.mode == LockMode::kUnlocked) co_return std::nullopt;
    // The analyzer of clang-tidy 19 crashes on a parenthesized initializer of this aggregate.
    holder = std::make_shared<Holder>(
        Holder{LockGrant{session_.proposer.MakeOperationId()}, request.family, caller.owner_id});
    holder->renewal_time = session_.scheduler.GetTime();
    holders_by_file_[caller.file_id].push_back(holder);
  }
  holder->description_ids.insert(caller.description_id);
  co_return co_await UpdateHolder(caller.file_id, holder, request);
}

Task<FileLocks::Attempt> FileLocks::UpdateHolder(FileId file_id, HolderPointer holder,
                                                 FileLockRequest request) {
  holder->is_updating = true;
  const absl::Cleanup finish_update = [&] {
    holder->is_updating = false;
    if (holder->state == State::kHeld && IsCompleteUnlock(request.lock)) holder->state = State::kReleased;
    if (!holder->has_unresolved_change) holder->next_holder_id.reset();
    DropUnusedHolders(file_id);
    update_finished_.NotifyAll();
  };
  if (holder->has_unresolved_change) CO_RETURN_IF_ERROR(co_await Renew(file_id));
  if (!IsCompleteUnlock(request.lock)) CO_RETURN_IF_ERROR(co_await ApplyPendingReleases(file_id, holder));
  const bool is_held = holder->state == State::kHeld;
  const UpdateMode mode =
      CanJoinBatch(file_id, *holder, request) ? UpdateMode::kUnlessContended : UpdateMode::kCombined;
  const Attempt attempt =
      co_await ApplyRequest(file_id, holder, request, mode, [](LockHolders&, OperationId) {});
  if (!HasErrorCode(attempt, kIsContended)) co_return attempt;
  co_return co_await (is_held ? LeaveInBatch(file_id, holder, request)
                              : LockInBatch(file_id, holder, request));
}

Task<FileLocks::Attempt> FileLocks::ApplyRequest(FileId file_id, HolderPointer holder,
                                                 FileLockRequest request, UpdateMode mode,
                                                 FollowerChange change_followers) {
  CO_ASSIGN_OR_RETURN(LockHolders own_entry, ApplyLockRequest(holder->own_entry, holder->holder_id, request));
  // An addition and a downgrade each survive an unknown outcome, but not as one change: a fence compares only
  // ids, so it would admit I/O to a range that the change may have given up.
  const std::vector<RangeLock> kept_locks = ListDowngradesBesideAddition(holder->own_entry, request.lock);
  CO_RETURN_IF_ERROR(RestoreLocks(own_entry, holder->holder_id, kept_locks));
  if (holder->state == State::kHeld) holder->next_holder_id = session_.proposer.MakeOperationId();
  LockChange change;
  const auto apply_request = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    // A conflict is not reported as EAGAIN, which the proposer may derive from an outdated value.
    ASSIGN_OR_RETURN(change,
                     PlanLockChange(inode.lock_holders, {session_.proposer.GetId(), holder->holder_id},
                                    holder->next_holder_id, request));
    if (change.holders && !change.conflict)
      RETURN_IF_ERROR(RestoreLocks(*change.holders, change.holder_id, kept_locks));
    if (change.holders && request.lock.mode != LockMode::kUnlocked)
      RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    // The inode cannot decide this: an outdated value may lack some of the holder's ranges.
    if (!change.conflict && own_entry.empty()) holder->state = State::kReleased;
    // A holder whose release has failed must not outlast the mapping lock.
    if (change.holders && holder->family == LockFamily::kMapping && own_entry.empty())
      EraseAbandonedHolders(file_id, *change.holders);
    if (change.holders && !change.conflict) change_followers(*change.holders, change.holder_id);
    if (change.holders) ModifyInode(proposal).lock_holders = std::move(*change.holders);
    return {};
  };
  const Result<> result = co_await UpdateLockedInode(file_id, apply_request, LockFence{{holder}}, mode);
  if (result) {
    holder->AdoptGrant(change.holder_id, change.conflict ? holder->own_entry : own_entry);
    holder->seen_renewal_count = change.joined_renewal_count;
  }
  if (holder->state == State::kHeld && HasErrorCode(result, EIO)) {
    holder->has_unresolved_change = true;
    if (WeakensLocks(holder->own_entry, request.lock) && AddsNoLock(holder->own_entry, request.lock)) {
      holder->DeferRelease(request);
      co_return std::nullopt;
    }
  }
  CO_RETURN_IF_ERROR(result);
  if (!change.conflict && !kept_locks.empty()) {
    holder->DeferRelease(request);
    // The next renewal repeats a downgrade that fails.
    std::ignore = co_await ApplyPendingReleases(file_id, holder);
  }
  co_return change.conflict;
}

Task<Result<>> FileLocks::ApplyPendingReleases(FileId file_id, HolderPointer holder) {
  while (!holder->pending_releases.empty() && holder->state == State::kHeld) {
    const size_t count = holder->pending_releases.size();
    const Attempt attempt = co_await ApplyRequest(file_id, holder, holder->pending_releases.front(),
                                                  UpdateMode::kCombined, [](LockHolders&, OperationId) {});
    // ApplyRequest may have deferred it a second time.
    holder->pending_releases.resize(count);
    if (holder->has_unresolved_change)
      co_return MakeError(EIO, "the outcome of an earlier unlock is unknown");
    // A range that cannot be split within the limits stays locked until the holder ends.
    if (!HasErrorCode(attempt, ENOLCK)) CO_RETURN_IF_ERROR(attempt);
    holder->pending_releases.erase(holder->pending_releases.begin());
  }
  co_return {};
}

Task<> FileLocks::FinishPendingReleases(FileId file_id) {
  // Unlocking no byte changes nothing else. A failure is retried with the next renewal.
  for (const HolderPointer& holder : std::vector(GetHolders(file_id))) {
    if (holder->pending_releases.empty() || holder->state != State::kHeld || holder->is_updating) continue;
    std::ignore =
        co_await UpdateHolder(file_id, holder, {.family = holder->family, .lock = {.range = {0, 0}}});
  }
}

Task<> FileLocks::LeaveJoinedHolder(FileId file_id, HolderPointer holder) {
  if (!(holder->seen_renewal_count || holder->has_been_joined) || holder->state != State::kHeld ||
      holder->is_updating || !holder->owner_id)
    co_return;
  holder->has_been_joined = holder->should_leave = false;
  // Any change makes a member leave, also an unlock of no byte.
  std::ignore = co_await UpdateHolder(file_id, holder,
                                      {.family = holder->family,
                                       .lock = {.range = {0, 0}},
                                       .process_id = holder->own_entry.front().process_id});
}

Task<> FileLocks::ReleaseOwner(LockCaller caller, LockFamily family) {
  if (const HolderPointer holder = FindHolder(caller, family)) co_await ReleaseHolder(caller.file_id, holder);
}

Task<> FileLocks::ReleaseHolder(FileId file_id, HolderPointer holder) {
  holder->owner_id.reset();
  while (holder->is_updating) co_await update_finished_.Wait();
  if (holder->state == State::kHeld)
    std::ignore = co_await UpdateHolder(file_id, holder, {.family = holder->family});
  DropUnusedHolders(file_id);
}

std::shared_ptr<FileLocks::ClosingOwner> FileLocks::GetClosingOwner(uint64_t owner_id) {
  const TimePoint now = session_.scheduler.GetTime();
  std::erase_if(closing_owners_, [now](const auto& owner) { return !owner.second->IsClosing(now); });
  std::shared_ptr<ClosingOwner>& closing = closing_owners_[owner_id];
  if (closing == nullptr) closing = std::make_shared<ClosingOwner>();
  return closing;
}

Task<> FileLocks::CloseDescriptor(LockCaller caller) {
  if (GetHolders(caller.file_id).empty()) co_return;
  const std::shared_ptr<ClosingOwner> closing = GetClosingOwner(caller.owner_id);
  ++closing->close_count;
  const absl::Cleanup finish_close = [&] {
    --closing->close_count;
    closing->expiry = session_.scheduler.GetTime() + GetClosingMarkDuration(session_);
  };
  co_await ReleaseOwner(caller, LockFamily::kFcntl);
  // This may have been the description's last descriptor. The mark makes a contender wait instead of failing.
  bool has_mark = false;
  for (const HolderPointer& holder : GetHolders(caller.file_id)) {
    if (holder->state != State::kHeld || holder->seen_renewal_count ||
        !holder->description_ids.contains(caller.description_id))
      continue;
    holder->closing = closing;
    has_mark = true;
  }
  if (!has_mark) co_return;
  std::ignore = co_await Renew(caller.file_id);
  session_.background_tasks.Spawn(ClearClosingMarks(caller.file_id, closing));
}

Task<> FileLocks::CloseDescription(FileId file_id, uint64_t description_id) {
  const TimePoint now = session_.scheduler.GetTime();
  TaskGroup releases(session_.scheduler);
  for (const HolderPointer& holder : std::vector(GetHolders(file_id))) {
    // The kernel may give a new description the owner id of a closed one before it reports that close.
    if (holder->description_ids.erase(description_id) == 0 || !holder->description_ids.empty()) continue;
    if (holder->closing && holder->closing->IsClosing(now))
      holder->closing->expiry = now + GetClosingMarkDuration(session_);
    releases.Spawn(ReleaseHolder(file_id, holder));
  }
  co_await releases.WaitForAll();
}

Task<> FileLocks::ReleaseAll() {
  TaskGroup releases(session_.scheduler);
  // A mapping lock outlasts the other locks of its file.
  for (const bool is_mapping : {false, true}) {
    for (const auto& [file_id, holders] : std::map(holders_by_file_)) {
      for (const HolderPointer& holder : holders) {
        if ((holder->family == LockFamily::kMapping) == is_mapping)
          releases.Spawn(ReleaseHolder(file_id, holder));
      }
    }
    co_await releases.WaitForAll();
  }
}

Task<> FileLocks::RenewPeriodically() {
  std::set<FileId> renewing_file_ids;
  const auto renew_once = [&](FileId file_id) -> Task<> {
    if (!renewing_file_ids.insert(file_id).second) co_return;
    // A failure is retried at the next interval.
    if (!co_await AreRenewedByOthers(file_id)) co_await RenewInBatch(file_id);
    co_await FinishPendingReleases(file_id);
    for (const HolderPointer& holder : std::vector(GetHolders(file_id))) {
      if (holder->should_leave) co_await LeaveJoinedHolder(file_id, holder);
    }
    renewing_file_ids.erase(file_id);
  };
  TaskScope renewals;
  const Duration check_interval =
      session_.cluster.timing.file_lock_timeout / kRenewalDivisor / kMemberChecksPerRenewal;
  for (TimePoint renewal_time = session_.scheduler.GetTime();;) {
    co_await session_.scheduler.Sleep(check_interval);
    // After a pause of this process, the renewal is due at the first check.
    const bool is_due = session_.scheduler.GetTime() - renewal_time >
                        kMemberChecksPerRenewal * check_interval - check_interval / 2;
    if (is_due) renewal_time = session_.scheduler.GetTime();
    for (const auto& [file_id, holders] : holders_by_file_) {
      if (is_due || HasOnlyMembers(file_id)) renewals.Spawn(renew_once(file_id));
    }
  }
}

Task<> FileLocks::ClearClosingMarks(FileId file_id, std::shared_ptr<ClosingOwner> closing) {
  Scheduler& scheduler = session_.scheduler;
  while (closing->IsClosing(scheduler.GetTime())) {
    co_await scheduler.SleepUntil(
        closing->close_count > 0 ? scheduler.GetTime() + GetClosingMarkDuration(session_) : closing->expiry);
  }
  std::ignore = co_await Renew(file_id);
}

bool FileLocks::HasOnlyMembers(FileId file_id) const {
  const auto is_member = [](const HolderPointer& holder) { return holder->seen_renewal_count.has_value(); };
  return std::ranges::none_of(GetHolders(file_id), &Holder::NeedsOwnRenewal) &&
         std::ranges::any_of(GetHolders(file_id), is_member);
}

Task<bool> FileLocks::AreRenewedByOthers(FileId file_id) {
  if (!HasOnlyMembers(file_id)) co_return false;
  // Members that read at the same time would all renew. A lease would delay the renewal.
  co_await session_.scheduler.Sleep(
      session_.scheduler.DrawDuration(session_.cluster.timing.file_lock_timeout / kRenewalJitterDivisor));
  const Result<SnapshotPointer> snapshot = co_await session_.reader.Read(MakeInodeKey(file_id));
  const Inode* inode = snapshot ? (*snapshot)->value.FindInode() : nullptr;
  if (inode == nullptr) co_return false;
  bool are_renewed = true;
  for (const HolderPointer& holder : GetHolders(file_id)) {
    if (holder->state != State::kHeld) continue;
    const auto entry = std::ranges::find(inode->lock_holders, holder->holder_id, &LockHolder::id);
    if (entry == inode->lock_holders.end() || holder->NeedsOwnRenewal()) co_return false;
    are_renewed &= std::exchange(holder->seen_renewal_count, entry->renewal_count) != entry->renewal_count;
  }
  co_return are_renewed;
}

Task<Result<>> FileLocks::Renew(FileId file_id, UpdateMode mode) {
  const auto is_held = [](const HolderPointer& holder) { return holder->state == State::kHeld; };
  if (std::ranges::none_of(GetHolders(file_id), is_held)) co_return {};
  const TimePoint start_time = session_.scheduler.GetTime();
  LockFence evicted;
  std::map<OperationId, uint32_t> renewal_counts;
  std::map<OperationId, LockHolder> recovered_entries;  // By next_holder_id, which identifies the change.
  const auto renew = [&](Proposal& proposal, const Inode& inode) {
    const std::vector<HolderPointer>& holders = GetHolders(file_id);
    evicted = LockFence{{holders.begin(), holders.end()}}.FindEvictedGrants(inode);
    recovered_entries.clear();
    const bool has_only_members = HasOnlyMembers(file_id);
    for (const HolderPointer& holder : holders) {
      if (!is_held(holder)) continue;
      OperationId entry_id = holder->holder_id;
      // The write also keeps the unresolved change from taking effect later.
      if (holder->has_unresolved_change && holder->next_holder_id) {
        const LockHolder* recovered =
            RecoverHolder(ModifyInode(proposal).lock_holders, {session_.proposer.GetId(), entry_id},
                          *holder->next_holder_id);
        if (recovered == nullptr) continue;
        recovered_entries[*holder->next_holder_id] = *recovered;
        entry_id = recovered->id;
      }
      const auto current = std::ranges::find(inode.lock_holders, entry_id, &LockHolder::id);
      if (current == inode.lock_holders.end()) continue;
      // Another member has renewed the holder since this one's check.
      if (has_only_members && holder->seen_renewal_count != current->renewal_count) {
        renewal_counts[entry_id] = current->renewal_count;
        continue;
      }
      LockHolder& entry = *std::ranges::find(ModifyInode(proposal).lock_holders, entry_id, &LockHolder::id);
      ++entry.renewal_count;
      renewal_counts[entry.id] = entry.renewal_count;
      holder->has_been_joined = entry.HasBeenJoined();
      holder->should_leave = ShouldMembersLeave(inode.lock_holders, entry);
      if (entry.HasBeenJoined()) continue;
      entry.waits = ListWaits(*holder);
      const bool is_closing = holder->closing && holder->closing->IsClosing(session_.scheduler.GetTime());
      entry.close_state = is_closing ? CloseState::kClosing : CloseState::kOpen;
    }
    return Result<>();
  };
  CO_RETURN_IF_ERROR(co_await UpdateLockedInode(file_id, renew, {}, mode));
  evicted.MarkGrantsLost();
  for (const HolderPointer& holder : GetHolders(file_id)) {
    const auto recovered = recovered_entries.find(holder->next_holder_id.value_or(OperationId()));
    if (recovered != recovered_entries.end()) holder->AdoptEntry(recovered->second);
    const auto count = renewal_counts.find(holder->holder_id);
    if (count == renewal_counts.end()) continue;
    holder->renewal_time = std::max(holder->renewal_time, start_time);
    if (holder->seen_renewal_count) holder->seen_renewal_count = count->second;
  }
  co_return {};
}

}  // namespace mendfs
