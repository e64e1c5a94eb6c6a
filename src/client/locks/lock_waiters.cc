#include "client/locks/lock_waiters.h"

#include <ranges>
#include <set>
#include <utility>

#include "protocol/limits.h"

namespace mendfs {
namespace {

// `owner` describes a lock that the waiter's owner holds.
bool IsWaitingProcess(const LockWaiter& waiter, const BlockingOwner& owner) {
  if (!waiter.is_owned_by_process || waiter.is_interrupted()) return false;
  // Only a process can lock through two descriptions.
  return owner.description_id != waiter.caller.description_id || waiter.is_owned_by_process();
}

}  // namespace

LockWaiters::WaiterId LockWaiters::Add(LockWaiter waiter) {
  const WaiterId waiter_id{waiter.caller.owner_id, ++last_sequence_};
  waiters_.emplace(waiter_id, std::move(waiter));
  return waiter_id;
}

std::vector<const LockWaiter*> LockWaiters::ListBlockedWaiters(const BlockingOwner& owner) const {
  std::vector<const LockWaiter*> blocked_waiters;
  for (auto position = waiters_.upper_bound({owner.owner_id, UINT64_MAX});
       position != waiters_.begin() && blocked_waiters.size() < kMaxLockWaitCount;) {
    const auto& [id, waiter] = *--position;
    if (id.first != owner.owner_id) break;
    if (waiter.wait_id && IsWaitingProcess(waiter, owner)) blocked_waiters.push_back(&waiter);
  }
  return blocked_waiters;
}

bool LockWaiters::ClosesCycle(WaiterId waiter_id, ListBlockingOwners list_blocking_owners) const {
  const auto admit_all = [](const LockWaiter&, const BlockingOwner&) { return true; };
  return FindCycle(waiter_id, list_blocking_owners, admit_all) &&
         FindCycle(waiter_id, list_blocking_owners, IsWaitingProcess);
}

bool LockWaiters::FindCycle(WaiterId waiter_id, ListBlockingOwners list_blocking_owners,
                            CheckWaiter is_eligible) const {
  std::set<WaiterId> visited_ids;
  std::vector<WaiterId> pending_ids = {waiter_id};
  while (!pending_ids.empty()) {
    const std::vector<BlockingOwner> owners = list_blocking_owners(waiters_.at(pending_ids.back()));
    pending_ids.pop_back();
    for (const BlockingOwner& owner : owners) {
      const std::ranges::subrange earlier_waiters(waiters_.lower_bound({owner.owner_id, 0}),
                                                  waiters_.upper_bound({owner.owner_id, waiter_id.second}));
      for (const auto& [id, waiter] : earlier_waiters) {
        if (visited_ids.contains(id) || !is_eligible(waiter, owner)) continue;
        if (id == waiter_id) return true;
        visited_ids.insert(id);
        pending_ids.push_back(id);
      }
    }
  }
  return false;
}

}  // namespace mendfs
