// The lock requests of one session that wait for a conflicting lock, and the deadlocks among them.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "mendfs/types.h"
#include "protocol/lock_holders.h"

namespace mendfs {

// Who acts on a file. The ids are the caller's own, and unique within the session.
struct LockCaller {
  FileId file_id = 0;
  uint64_t description_id = 0;  // The open file description.
  uint64_t owner_id = 0;        // A process for a POSIX lock, otherwise an open file description.
};

struct LockWaiter {
  LockCaller caller;
  FileLockRequest request;
  std::function<bool()> is_interrupted;
  // Returns true only for a POSIX lock. It is asked only if the owner holds a lock. May be null.
  std::function<bool()> is_owned_by_process;
  std::optional<OperationId> wait_id;  // Set once a request that can deadlock has met a conflict.
};

// A holder whose lock excludes a waiter's request.
struct BlockingOwner {
  uint64_t owner_id = 0;
  uint64_t description_id = 0;  // One through which it has locked.
};

class LockWaiters {
 public:
  using WaiterId = std::pair<uint64_t, uint64_t>;  // The owner id, and a sequence number.
  using ListBlockingOwners = absl::FunctionRef<std::vector<BlockingOwner>(const LockWaiter&)>;

  WaiterId Add(LockWaiter waiter);
  void Remove(WaiterId waiter_id) { waiters_.erase(waiter_id); }
  LockWaiter& Get(WaiterId waiter_id) { return waiters_.at(waiter_id); }
  // The owner's latest POSIX requests that have a `wait_id`, at most kMaxLockWaitCount.
  std::vector<const LockWaiter*> ListBlockedWaiters(const BlockingOwner& owner) const;

  // Whether the waiter is the latest of a cycle of processes that wait for each other. An open
  // file description is never part of one, because any thread or process that shares it can unlock it.
  bool ClosesCycle(WaiterId waiter_id, ListBlockingOwners list_blocking_owners) const;

 private:
  using CheckWaiter = absl::FunctionRef<bool(const LockWaiter&, const BlockingOwner&)>;

  bool FindCycle(WaiterId waiter_id, ListBlockingOwners list_blocking_owners, CheckWaiter is_eligible) const;

  uint64_t last_sequence_ = 0;
  std::map<WaiterId, LockWaiter> waiters_;
};

}  // namespace mendfs
