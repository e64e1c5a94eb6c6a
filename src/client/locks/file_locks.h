// The advisory locks that one session holds: acquisition, renewal and release. docs/locks.md has the rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "base/expiring_map.h"
#include "base/scheduler.h"
#include "base/task.h"
#include "client/locks/lock_fence.h"
#include "client/locks/lock_queue.h"
#include "client/locks/lock_waiters.h"
#include "protocol/lock_holders.h"
#include "register/proposal.h"
#include "register/round.h"

namespace mendfs {

class DeadlockSearch;
class Session;

struct LockedDescription {
  FileId file_id = 0;
  LockFamily family = LockFamily::kFcntl;
  uint64_t description_id = 0;
};

// Nothing here costs a round for a file on which the session holds no lock, except taking or testing one.
class FileLocks {
 public:
  using OwnerFilter = std::function<bool(uint64_t owner_id, uint32_t process_id)>;

  explicit FileLocks(Session& session);

  // Locks or unlocks a range. After each conflict, waits if `check_may_wait` succeeds, and otherwise returns
  // its error. Fails with ENOLCK past the limits, and with EIO if the caller has lost a lock.
  // Unlocking the whole range always succeeds. Fails with EDEADLK if the wait closes a cycle of
  // processes; see LockWaiter for `is_owned_by_process`.
  Task<Result<>> SetLock(LockCaller caller, FileLockRequest request,
                         absl::FunctionRef<Result<>()> check_may_wait,
                         std::function<bool()> is_owned_by_process = nullptr);
  // The caller's ranges, as far as the session knows.
  std::vector<RangeLock> ListRanges(const LockCaller& caller, LockFamily family) const;
  // Gives up what the granted `request` has added to `previous_ranges`, at the latest with the next renewal.
  Task<> RevertLock(LockCaller caller, FileLockRequest request, std::vector<RangeLock> previous_ranges);
  // F_GETLK. The process id is 0 unless the holder is in this session.
  Task<Result<std::optional<LockConflict>>> FindConflict(LockCaller caller, FileLockRequest request);

  // The locks that this session holds on the file, as far as it knows.
  LockHolders ListOwnHolders(FileId file_id) const;
  // Those through which the lost holders have locked.
  std::vector<LockedDescription> ListLostDescriptions() const;
  // Covers the locks of the caller's owner and those taken through its description.
  LockFence MakeFence(const LockCaller& caller) const;
  // Covers every held or lost lock of this session on the file.
  LockFence MakeFileFence(FileId file_id) const;
  // The same without the locks whose descriptions are all exempt.
  LockFence MakeFileFence(FileId file_id, absl::FunctionRef<bool(uint64_t description_id)> is_exempt) const;
  // Covers the fcntl locks of the selected owners.
  LockFence MakeOwnerFence(FileId file_id, const OwnerFilter& is_selected) const;
  // On other files than `excluded_file_id`: the owners' exclusive fcntl locks, and the mapping locks beside
  // any of their fcntl locks. Their shared locks count if `includes_shared`, and beside one of those on any
  // file.
  std::vector<LockGuard> ListGuards(FileId excluded_file_id, const OwnerFilter& is_selected,
                                    bool includes_shared = false) const;

  // Releases the owner's fcntl locks. The description may stay open through other descriptors.
  Task<> CloseDescriptor(LockCaller caller);
  // Releases every owner that has locked through the description, and through no other that is open.
  Task<> CloseDescription(FileId file_id, uint64_t description_id);
  Task<> ReleaseAll();

  // An inode loses a link only after the unlink has returned. If this session locks the file, the next change
  // of its locks includes that removal, so that a release cannot overtake it.
  void RecordRemovedLink(const Receipt& receipt);
  // A lookup has recently found locks on the file.
  void MarkSeenLocked(FileId file_id);
  bool WasSeenLocked(FileId file_id);

  // Never returns.
  Task<> RenewPeriodically();

 private:
  // An exit closes all descriptors before the kernel releases any description, so the closing marks of one
  // owner last until its closes and releases have paused.
  struct ClosingOwner {
    bool IsClosing(TimePoint now) const { return close_count > 0 || now < expiry; }

    size_t close_count = 0;  // Those that are running.
    TimePoint expiry = TimePoint::min();
  };

  // A lost holder stays until its descriptions are closed, to fail their I/O.
  struct Holder : LockGrant {
    LockFamily family = LockFamily::kFcntl;
    std::optional<uint64_t> owner_id;  // Empty once a release has begun.
    std::set<uint64_t> description_ids;
    LockHolders own_entry;  // A copy of its ranges in the inode. Empty unless it has some.
    bool is_updating = false;
    // A change has failed with EIO. The next successful renewal finds its outcome.
    bool has_unresolved_change = false;
    // Unlocks and downgrades that own_entry has, and that the inode may lack. They precede any other change.
    std::vector<FileLockRequest> pending_releases;
    // Set if it has joined a holder: the latest renewal count of that holder that it has seen.
    std::optional<uint32_t> seen_renewal_count;
    bool has_been_joined = false;           // At its latest renewal.
    bool should_leave = false;              // At its latest renewal. See ShouldMembersLeave.
    std::shared_ptr<ClosingOwner> closing;  // Of the latest close of one of its descriptors.

    bool IsFcntlHolderOf(const OwnerFilter& is_selected) const;
    bool NeedsOwnRenewal() const {
      return state == State::kHeld && (!seen_renewal_count || has_unresolved_change);
    }
    // `entry` has the ranges that it now holds under `id`.
    void AdoptGrant(OperationId id, LockHolders entry);
    void DeferRelease(const FileLockRequest& request);
    // Ends the unresolved change. `entry` is this holder's entry in a value that was chosen after it.
    void AdoptEntry(const LockHolder& entry);
  };
  using HolderPointer = std::shared_ptr<Holder>;
  using Attempt = Result<std::optional<LockConflict>>;
  // Adds the changes of a batch's followers to the holders. The id is the leader's after its own change.
  using FollowerChange = absl::FunctionRef<void(LockHolders&, OperationId holder_id)>;

  const std::vector<HolderPointer>& GetHolders(FileId file_id) const;
  HolderPointer FindHolder(const LockCaller& caller, LockFamily family) const;
  LockRequester MakeRequester(const LockCaller& caller, LockFamily family) const;
  std::vector<BlockingOwner> ListBlockingOwners(const LockWaiter& waiter) const;
  // Is called after each poll of a request that can deadlock.
  bool IsDeadlocked(LockWaiters::WaiterId waiter_id, DeadlockSearch& search);
  LockWait MakeWait(const LockWaiter& waiter) const;
  std::vector<LockWait> ListWaits(const Holder& holder) const;
  std::vector<std::pair<FileId, HolderPointer>> ListFcntlHolders(uint64_t owner_id) const;
  // Gives each fcntl lock of the owner a holder of its own, which can list its waits.
  Task<> LeaveJoinedHolders(uint64_t owner_id);
  // Does nothing unless the holder is an idle member. The caller repeats an attempt that has failed.
  Task<> LeaveJoinedHolder(FileId file_id, HolderPointer holder);
  // Returns 0 unless another owner of this session has the lock.
  uint32_t FindProcessId(const LockCaller& caller, const LockConflict& conflict) const;
  // See LockQueue::WaitForPoll.
  bool HasCommonConflicts(const LockCaller& caller, const FileLockRequest& request) const;
  void DropUnusedHolders(FileId file_id);
  // Removes the entries of this session that it no longer renews.
  void EraseAbandonedHolders(FileId file_id, LockHolders& entries) const;

  // Repeats `attempt` while it reports a conflict with a holder that may be closing, for a bounded time.
  Task<Attempt> WaitForClosingHolders(absl::FunctionRef<Task<Attempt>()> attempt);
  // See EvictSilentHolders.
  Task<bool> EvictConflictingHolders(LockCaller caller, FileLockRequest request,
                                     absl::FunctionRef<bool()> is_interrupted);
  // UpdateInode, which also applies the file's removed links.
  Task<Result<>> UpdateLockedInode(FileId file_id,
                                   absl::FunctionRef<Result<>(Proposal&, const Inode&)> mutator,
                                   LockFence fence = {}, UpdateMode mode = UpdateMode::kCombined);
  Task<Attempt> TrySetLock(LockCaller caller, FileLockRequest request);
  // REQUIRES: the holder is not updating.
  Task<Attempt> UpdateHolder(FileId file_id, HolderPointer holder, FileLockRequest request);
  Task<Attempt> ApplyRequest(FileId file_id, HolderPointer holder, FileLockRequest request, UpdateMode mode,
                             FollowerChange change_followers);
  Task<Result<>> ApplyPendingReleases(FileId file_id, HolderPointer holder);
  Task<> FinishPendingReleases(FileId file_id);
  // A first lock can, and so can the release by a member.
  bool CanJoinBatch(FileId file_id, const Holder& holder, const FileLockRequest& request) const;
  Task<Attempt> LockInBatch(FileId file_id, HolderPointer holder, FileLockRequest request);
  Task<Attempt> LeaveInBatch(FileId file_id, HolderPointer holder, FileLockRequest request);
  Task<> ReleaseOwner(LockCaller caller, LockFamily family);
  Task<> ReleaseHolder(FileId file_id, HolderPointer holder);
  std::shared_ptr<ClosingOwner> GetClosingOwner(uint64_t owner_id);
  Task<> ClearClosingMarks(FileId file_id, std::shared_ptr<ClosingOwner> closing);
  bool HasOnlyMembers(FileId file_id) const;
  // True if all of the session's locks on the file have joined holders that others have just renewed.
  Task<bool> AreRenewedByOthers(FileId file_id);
  // Also resolves the holders' changes that have an unknown outcome.
  Task<Result<>> Renew(FileId file_id, UpdateMode mode = UpdateMode::kCombined);
  // Of the members of one holder that find its renewal due at the same time, only one takes a turn.
  Task<> RenewInBatch(FileId file_id);

  Session& session_;
  std::map<FileId, std::vector<HolderPointer>> holders_by_file_;
  // Of the files in holders_by_file_, by receipt id.
  std::map<FileId, std::map<OperationId, Receipt>> removed_links_;
  ExpiringMap<std::monostate> seen_locked_files_;                     // By inode key.
  std::map<uint64_t, std::shared_ptr<ClosingOwner>> closing_owners_;  // By owner id.
  LockWaiters waiters_;
  IntrusiveList<LockQueue> queues_;
  Signal update_finished_;
};

}  // namespace mendfs
