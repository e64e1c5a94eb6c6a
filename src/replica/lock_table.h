// Leased FIFO locks that order the proposers of a contended key. Losing one costs a retry, nothing more.
#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <optional>

#include "base/scheduler.h"
#include "protocol/keys.h"

namespace mendfs {

class LockTable {
 public:
  LockTable(Scheduler& scheduler, Duration duration) : scheduler_(scheduler), duration_(duration) {}

  // Returns true if the owner had to wait. An owner that holds the lock keeps it until its original expiry,
  // and one that asks again while it waits keeps its position.
  Task<bool> Lock(Key key, ProposerId owner);
  // Also withdraws a request that still waits, which would otherwise hold the lock until it expires.
  void Unlock(const Key& key, ProposerId owner);
  // Forgets the locks of clients that died while they held them.
  void EvictExpired();

 private:
  struct LockWaiter {
    ProposerId owner;
    Signal woken;
    bool is_finished = false;  // Withdrawn, or granted through an earlier request of the owner.
  };

  struct KeyLock {
    std::optional<ProposerId> holder;
    TimePoint expiry = TimePoint::min();
    std::list<LockWaiter> waiters;
  };

  static void FinishWaiters(KeyLock& lock, ProposerId owner);

  Scheduler& scheduler_;
  Duration duration_;
  std::map<Key, KeyLock> locks_;
};

}  // namespace mendfs
