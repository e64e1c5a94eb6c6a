// The client's side of a FIFO lock (server/replica/lock_table). It orders contenders; safety never depends on
// it.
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
  // A lock with a `bound_set` stays there, and any other one follows the slot map with each request.
  FifoLock(ClusterClient& cluster, LockRequest request, ReplicaSet* bound_set = nullptr)
      : cluster_(cluster),
        is_bound_(bound_set != nullptr),
        set_(is_bound_ ? bound_set : &cluster.GetSetOfKey(request.key)),
        request_(std::move(request)) {}
  FifoLock(const FifoLock&) = delete;
  FifoLock& operator=(const FifoLock&) = delete;
  ~FifoLock() { Release(); }

  // Returns without the lock if no replica answers. Has no timeout, because the turn of each holder has one.
  // After the loss of the lock, a further call queues ahead of the locks that were created later.
  Task<LockReply> Acquire();
  // Sends one request, which therefore is in at most one batch. Returns nothing if its outcome is unknown.
  Task<std::optional<LockReply>> AcquireOnce();
  // Later calls of Acquire queue as if this lock had been created `credit` earlier.
  void AddWaitCredit(Duration credit) { creation_time_ -= credit; }
  // For a holder that waits for something else, for an unbounded time. Its requests are long polls.
  void RemoveHoldLimit() { has_hold_limit_ = false; }
  void StartAcquire() { acquisition_.Spawn(Acquire()); }
  // False if the lock has probably expired, or if other clients now queue on another replica.
  bool IsHeld();
  void Release(std::optional<BallotTransfer> transfer = {});
  // Releases the lock, and passes `result` to the followers. REQUIRES: at most kMaxBatchResultBytes.
  void FinishBatch(std::string result = {});

 private:
  // Releases the lock, and returns the index of the replica for the next request.
  size_t ChooseReplica();
  bool HasSlotMoved() const { return cluster_.GetSetIndexOfKey(request_.key) != set_->GetIndex(); }
  Task<Outcome<LockReply>> SendRequest(size_t replica_index, bool needs_responsive);
  void AdoptReply(size_t replica_index, const LockReply& reply);
  void SendUnlock(std::optional<BallotTransfer> transfer, std::optional<std::string> batch_result);
  Task<> RenewPeriodically(size_t replica_index);

  ClusterClient& cluster_;
  bool is_bound_;
  ReplicaSet* set_;
  LockRequest request_;
  const Duration min_extra_duration_{request_.extra_duration_nanoseconds};
  bool is_queue_long_ = false;
  bool has_hold_limit_ = true;
  TimePoint creation_time_ = cluster_.scheduler.GetTime();
  std::optional<size_t> replica_index_;  // Has the request, granted or not.
  TimePoint hold_deadline_ = kNoDeadline;
  TimePoint renewal_time_;
  TaskScope renewals_;
  TaskScope acquisition_;
};

// The number of leaders that may fail before a follower makes the change itself.
inline constexpr int kMaxFollowedBatchCount = 4;

// For clients that need the same change of a key. One of them makes it for all that were waiting at its
// grant, so that any number takes about two turns. See journal/herds.md.
inline LockRequest MakeBatchRequest(Key key, OperationId scope, ProposerId client_id,
                                    Duration extra_duration = {}) {
  return {.key = std::move(key),
          .scope = scope,
          .extra_duration_nanoseconds = extra_duration.count(),
          .batch_client_id = client_id};
}

}  // namespace mendfs
