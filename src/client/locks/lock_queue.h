// Orders the clients that wait for the same file lock, so that only the first of them polls the inode.
#pragma once

#include "base/task.h"
#include "protocol/lock_holders.h"
#include "register/fifo_lock.h"

namespace mendfs {

class Session;

enum class LockScopeType : uint8_t { kAttempt, kWait, kRenewal };

// The scope of a FIFO lock on an inode that the clients with an equal request share.
OperationId MakeFileLockScope(const FileLockRequest& request, LockScopeType type);
// The same for the members of a holder that renew it.
OperationId MakeRenewalScope(OperationId holder_id);

// The position of one request. It only saves polls: the inode decides who gets the lock.
class LockQueue : public AutoUnlinkHook {
 public:
  // Of the session's equal exclusive requests in `local_queue`, only the first queues on the server, where
  // each entry of a frozen client costs the others a turn.
  LockQueue(Session& session, IntrusiveList<LockQueue>& local_queue, FileId file_id,
            const FileLockRequest& request);
  LockQueue(const LockQueue&) = delete;
  LockQueue& operator=(const LockQueue&) = delete;
  ~LockQueue() { Leave(); }

  // Sleeps for a poll interval, or until the request reaches the front. Returns true if it should poll then.
  // `has_common_conflicts`: whatever excludes an equal request of another client also excludes this one.
  Task<bool> WaitForPoll(bool has_common_conflicts);
  // A poll has found no conflict. Wakes all waiters for a shared lock.
  void ReportRelease();

 private:
  Task<> WaitForFront();
  void Leave();
  // Returns null if the local queue has no equal request.
  LockQueue* FindLocalFront() const;

  Session& session_;
  IntrusiveList<LockQueue>& local_queue_;
  const FileId file_id_;
  const OperationId scope_;
  const bool is_shared_;
  FifoLock lock_;
  TimePoint poll_start_;
  bool is_behind_others_ = false;
  Signal front_reached_;
  Signal local_front_reached_;
  TaskScope acquisition_;
};

// Returns a random interval that prolongs a wait since `wait_start` by a bounded fraction.
Duration DrawPollInterval(Session& session, TimePoint wait_start);

}  // namespace mendfs
