#include "replica/lock_table.h"

namespace mendfs {

Task<bool> LockTable::Lock(Key key, ProposerId owner) {
  KeyLock& lock = locks_[key];
  if (lock.holder == owner && scheduler_.GetTime() < lock.expiry) co_return !lock.waiters.empty();
  const auto turn = lock.waiters.emplace(lock.waiters.end(), owner, Signal(scheduler_));
  bool has_waited = false;
  while (!turn->is_finished && (turn != lock.waiters.begin() || scheduler_.GetTime() < lock.expiry)) {
    has_waited = true;
    co_await turn->woken.Wait(turn == lock.waiters.begin() ? lock.expiry : kNoDeadline);
  }
  if (!turn->is_finished) {
    lock.holder = owner;
    lock.expiry = scheduler_.GetTime() + duration_;
    FinishWaiters(lock, owner);
  }
  lock.waiters.erase(turn);
  if (!lock.waiters.empty()) lock.waiters.front().woken.NotifyAll();
  co_return has_waited;
}

void LockTable::FinishWaiters(KeyLock& lock, ProposerId owner) {
  for (LockWaiter& waiter : lock.waiters) {
    if (waiter.owner != owner) continue;
    waiter.is_finished = true;
    waiter.woken.NotifyAll();
  }
}

void LockTable::Unlock(const Key& key, ProposerId owner) {
  const auto position = locks_.find(key);
  if (position == locks_.end()) return;
  KeyLock& lock = position->second;
  FinishWaiters(lock, owner);
  if (lock.holder != owner) return;
  if (lock.waiters.empty()) {
    locks_.erase(position);
    return;
  }
  lock.holder.reset();
  lock.expiry = TimePoint::min();
  lock.waiters.front().woken.NotifyAll();
}

void LockTable::EvictExpired() {
  std::erase_if(locks_, [now = scheduler_.GetTime()](const auto& lock) {
    return lock.second.waiters.empty() && lock.second.expiry <= now;
  });
}

}  // namespace mendfs
