#include "client/locks/lock_fence.h"

#include "base/test_hooks.h"

namespace mendfs {

LockFence LockFence::FindEvictedGrants(const Inode& inode) const {
  LockFence evicted;
  for (const std::shared_ptr<LockGrant>& grant : grants) {
    if (grant->state != LockGrant::State::kHeld || HasLockHolder(inode.lock_holders, grant->holder_id))
      continue;
    if (!grant->next_holder_id || !HasLockHolder(inode.lock_holders, *grant->next_holder_id))
      evicted.grants.push_back(grant);
  }
  return evicted;
}

void LockFence::MarkGrantsLost() const {
  for (const std::shared_ptr<LockGrant>& grant : grants) {
    CountBranch("evicted lock holder fenced");
    grant->state = LockGrant::State::kLost;
  }
}

Result<> LockFence::CheckKnownState() const {
  for (const std::shared_ptr<LockGrant>& grant : grants) {
    if (grant->state == LockGrant::State::kLost) {
      return MakeError(EIO, "a lock on the file has been lost; the descriptor must be reopened");
    }
  }
  return {};
}

}  // namespace mendfs
