#include "replica/lock_table.h"

namespace mendfs {

Task<bool> LockTable::Lock(Key key, ProposerId owner) {
  KeyLock& lock = locks_[key];
  if (lock.holder == owner && scheduler_.GetTime() < lock.expiry) co_return !lock.waiters.empty();
  const auto turn = lock.waiters.emplace(lock.waiters.end(), scheduler_);
  bool has_waited = false;
  while (turn != lock.waiters.begin() || scheduler_.GetTime() < lock.expiry) {
    has_waited = true;
    co_await turn->Wait(turn == lock.waiters.begin() ? lock.expiry : kNoDeadline);
  }
  lock.waiters.pop_front();
  lock.holder = owner;
  lock.expiry = scheduler_.GetTime() + duration_;
  if (!lock.waiters.empty()) lock.waiters.front().NotifyAll();
  co_return has_waited;
}

void LockTable::Unlock(const Key& key, ProposerId owner) {
  const auto position = locks_.find(key);
  if (position == locks_.end() || position->second.holder != owner) return;
  KeyLock& lock = position->second;
  if (lock.waiters.empty()) {
    locks_.erase(position);
    return;
  }
  lock.holder.reset();
  lock.expiry = TimePoint::min();
  lock.waiters.front().NotifyAll();
}

void LockTable::EvictExpired() {
  std::erase_if(locks_, [now = scheduler_.GetTime()](const auto& lock) {
    return lock.second.waiters.empty() && lock.second.expiry <= now;
  });
}

}  // namespace mendfs
