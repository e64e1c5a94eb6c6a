// Leased FIFO locks that order contenders. Losing one costs a retry, nothing more.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <memory>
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
  // Ends the waits for the locks of the slot, without a turn.
  void WithdrawWaiters(Slot slot);
  // A proposer holds or awaits the lock on the rounds of `key`.
  bool IsLocked(const Key& key) const;
  // Forgets the locks of clients that died while they held them.
  void EvictExpired();

 private:
  // Outlives the lock, until all followers have their replies.
  struct Batch {
    explicit Batch(Scheduler& scheduler) : finished(scheduler) {}

    TimePoint expiry;  // That of the leader's lock.
    bool is_finished = false;
    std::optional<std::string> result;
    Signal finished;
  };

  struct LockWaiter {
    LockOwner owner;
    TimePoint arrival_time;
    std::optional<ProposerId> batch_client_id;
    Signal woken;
    bool is_withdrawn = false;
    std::shared_ptr<Batch> batch;  // Set once it is a follower.
    uint32_t follower_index = 0;
  };

  struct KeyLock {
    std::optional<LockOwner> holder;
    TimePoint expiry = TimePoint::min();
    Duration duration{};  // Of the holder.
    std::list<LockWaiter> waiters;
    std::weak_ptr<Batch> batch;                // Of the holder.
    std::optional<BallotTransfer> transfer;    // For the next holder.
    std::vector<SilentServer> silent_servers;  // For the next holder.

    bool IsUnused(TimePoint now) const { return waiters.empty() && expiry <= now; }
  };

  using LockName = std::pair<Key, OperationId>;

  // Makes the waiters behind the first one its followers, and returns their clients.
  std::vector<ProposerId> StartBatch(KeyLock& lock);
  Task<BatchOutcome> FollowBatch(std::shared_ptr<Batch> batch, uint32_t follower_index);

  Scheduler& scheduler_;
  Duration duration_;
  std::map<LockName, KeyLock> locks_;
};

}  // namespace mendfs
