// The part of FileLocks that detects deadlocks: at once within the session, and otherwise by a
// DeadlockSearch.
#include "client/locks/deadlock_search.h"
#include "client/locks/file_locks.h"
#include "client/session.h"

namespace mendfs {

std::vector<BlockingOwner> FileLocks::ListBlockingOwners(const LockWaiter& waiter) const {
  std::vector<BlockingOwner> owners;
  for (const HolderPointer& holder : GetHolders(waiter.caller.file_id)) {
    // An update may be giving the range up.
    if (holder->state != LockGrant::State::kHeld || holder->is_updating || !holder->owner_id ||
        holder->description_ids.empty())
      continue;
    if (holder->owner_id != waiter.caller.owner_id &&
        FindLockConflict(holder->own_entry, {session_.proposer.GetId()}, waiter.request))
      owners.push_back({*holder->owner_id, *holder->description_ids.begin()});
  }
  return owners;
}

bool FileLocks::IsDeadlocked(LockWaiters::WaiterId waiter_id, DeadlockSearch& search) {
  if (search.ClosesCycle() ||
      waiters_.ClosesCycle(waiter_id, std::bind_front(&FileLocks::ListBlockingOwners, this)))
    return true;
  LockWaiter& waiter = waiters_.Get(waiter_id);
  if (!waiter.wait_id) waiter.wait_id = session_.proposer.MakeOperationId();
  if (search.TakeJoinedHolderFlag())
    session_.background_tasks.Spawn(LeaveJoinedHolders(waiter.caller.owner_id));
  if (search.TakeTurn() && !ListFcntlHolders(waiter.caller.owner_id).empty()) search.Start(MakeWait(waiter));
  return false;
}

LockWait FileLocks::MakeWait(const LockWaiter& waiter) const {
  return {waiter.wait_id.value_or(OperationId()), waiter.caller.file_id, waiter.request.lock,
          MakeRequester(waiter.caller, LockFamily::kFcntl).holder_id};
}

std::vector<LockWait> FileLocks::ListWaits(const Holder& holder) const {
  std::vector<LockWait> waits;
  if (holder.family != LockFamily::kFcntl || !holder.owner_id || holder.description_ids.empty()) return waits;
  for (const LockWaiter* waiter :
       waiters_.ListBlockedWaiters({*holder.owner_id, *holder.description_ids.begin()}))
    waits.push_back(MakeWait(*waiter));
  return waits;
}

std::vector<std::pair<FileId, FileLocks::HolderPointer>> FileLocks::ListFcntlHolders(
    uint64_t owner_id) const {
  std::vector<std::pair<FileId, HolderPointer>> found;
  for (const auto& [file_id, holders] : holders_by_file_) {
    for (const HolderPointer& holder : holders) {
      if (holder->family == LockFamily::kFcntl && holder->owner_id == owner_id &&
          holder->state == LockGrant::State::kHeld)
        found.emplace_back(file_id, holder);
    }
  }
  return found;
}

Task<> FileLocks::LeaveJoinedHolders(uint64_t owner_id) {
  for (const auto& [file_id, holder] : ListFcntlHolders(owner_id))
    co_await LeaveJoinedHolder(file_id, holder);
}

}  // namespace mendfs
