// The client's side of a FIFO lock (replica/lock_table). It orders contenders; safety never depends on it.
#pragma once

#include <optional>

#include "base/task.h"
#include "protocol/messages.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// The lock lives on the first voter of its key's set. It is renewed while this object exists, so a slow
// holder keeps it, up to Timing::quorum_timeout, and a dead or frozen one loses it after
// Timing::lock_duration.
class FifoLock {
 public:
  FifoLock(ClusterClient& cluster, LockRequest request)
      : cluster_(cluster), set_(cluster.GetSetOfKey(request.key)), request_(std::move(request)) {}
  FifoLock(const FifoLock&) = delete;
  FifoLock& operator=(const FifoLock&) = delete;
  ~FifoLock() { Release(); }

  // Returns without the lock if no replica answers. Has no timeout, because the turn of each holder has one.
  // After the loss of the lock, a further call queues ahead of the locks that were created later.
  Task<LockReply> Acquire();
  // Later calls of Acquire queue as if this lock had been created `credit` earlier.
  void AddWaitCredit(Duration credit) { creation_time_ -= credit; }
  void StartAcquire() { acquisition_.Spawn(Acquire()); }
  // False if the lock has probably expired, or if other clients now queue on another replica.
  bool IsHeld();
  void Release(std::optional<BallotTransfer> transfer = {});

 private:
  Task<> RenewPeriodically(size_t replica_index);

  ClusterClient& cluster_;
  ReplicaSet& set_;
  LockRequest request_;
  TimePoint creation_time_ = cluster_.scheduler.GetTime();
  std::optional<size_t> replica_index_;  // Has the request, granted or not.
  TimePoint hold_deadline_ = kNoDeadline;
  TimePoint renewal_time_;
  TaskScope renewals_;
  TaskScope acquisition_;
};

}  // namespace mendfs
