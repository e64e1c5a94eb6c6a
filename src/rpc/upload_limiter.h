// Makes large writes wait for the windows of a set before they begin a round. A round that waited instead
// would block the other changes of its key, and lose its ballot to other clients.
#pragma once

#include <cstddef>

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

class ReplicaSet;

class UploadLimiter {
 public:
  // Counts against the gate from Acquire until its destruction.
  class Permit : public AutoUnlinkHook {
   public:
    explicit Permit(UploadLimiter& gate) : gate_(gate), may_proceed_(gate.scheduler_) {}
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    // Waits in FIFO order, and only while the earlier writes make progress. A small write does not wait.
    Task<> Acquire(size_t byte_count);

   private:
    friend class UploadLimiter;

    UploadLimiter& gate_;
    size_t byte_count_ = 0;
    Signal may_proceed_;
  };

  UploadLimiter(ReplicaSet& set, Scheduler& scheduler) : set_(set), scheduler_(scheduler) {}

 private:
  bool HasRoom(size_t byte_count) const;
  bool IsStalled() const;
  void NotifyFirstWaiter();

  ReplicaSet& set_;
  Scheduler& scheduler_;
  size_t permitted_bytes_ = 0;
  TimePoint grant_time_;  // Of the last permit that was within the window.
  IntrusiveList<Permit> queue_;
};

}  // namespace mendfs
