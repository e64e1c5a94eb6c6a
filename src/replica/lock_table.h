// Leased FIFO locks that order contenders. Losing one costs a retry, nothing more.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <optional>

#include "base/scheduler.h"
#include "protocol/messages.h"

namespace mendfs {

class LockTable {
 public:
  LockTable(Scheduler& scheduler, Duration duration) : scheduler_(scheduler), duration_(duration) {}

  // A request whose client has disconnected by its turn leaves the lock free, since it would get no reply.
  Task<LockReply> Lock(LockRequest request, absl::FunctionRef<bool()> is_connected);
  // Extends the lock by its duration if the owner holds it.
  void Renew(const RenewLockRequest& request);
  // Also withdraws a request that still waits, which would otherwise hold the lock until it expires.
  void Unlock(const UnlockRequest& request);
  // A proposer holds or awaits the lock on the rounds of `key`.
  bool IsLocked(const Key& key) const;
  // Forgets the locks of clients that died while they held them.
  void EvictExpired();

 private:
  struct LockWaiter {
    LockOwner owner;
    TimePoint arrival_time;
    Signal woken;
    bool is_withdrawn = false;
  };

  struct KeyLock {
    std::optional<LockOwner> holder;
    TimePoint expiry = TimePoint::min();
    std::list<LockWaiter> waiters;
    std::optional<BallotTransfer> transfer;    // For the next holder.
    std::vector<SilentServer> silent_servers;  // For the next holder.

    bool IsUnused(TimePoint now) const { return waiters.empty() && expiry <= now; }
  };

  using LockName = std::pair<Key, OperationId>;

  Scheduler& scheduler_;
  Duration duration_;
  std::map<LockName, KeyLock> locks_;
};

}  // namespace mendfs
