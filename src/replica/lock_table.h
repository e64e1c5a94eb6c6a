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

  // Returns true if the owner had to wait. An owner that holds the lock keeps it until its original expiry.
  Task<bool> Lock(Key key, ProposerId owner);
  void Unlock(const Key& key, ProposerId owner);
  // Forgets the locks of clients that died while they held them.
  void EvictExpired();

 private:
  struct KeyLock {
    std::optional<ProposerId> holder;
    TimePoint expiry = TimePoint::min();
    std::list<Signal> waiters;
  };

  Scheduler& scheduler_;
  Duration duration_;
  std::map<Key, KeyLock> locks_;
};

}  // namespace mendfs
