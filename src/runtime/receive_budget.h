// Bounds the memory of the large messages that have begun to arrive on the connections of a server. A message
// reserves its whole size at once, so two messages never wait for each other. See journal/receive-budget.md.
#pragma once

#include <cstddef>

#include "base/result.h"
#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

inline constexpr size_t kMaxIncompleteMessageBytes = size_t{256} << 20U;
// A message of up to this size needs no reservation, and never waits.
inline constexpr size_t kMaxUnbudgetedMessageBytes = size_t{64} << 10U;

class ReceiveBudget {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // Of the message that holds the reservation.
    virtual size_t GetMissingBytes() = 0;
    // Ends the wait after a failed Reservation::Acquire. Must not call the budget.
    virtual void HandleGrant() = 0;
    // Called every 0.25 s during that wait. Must not call the budget.
    virtual void SendWaitNotice() = 0;
    // The sender is too slow while others wait. Must call Reservation::Release.
    virtual void HandleEviction(const Error& error) = 0;
  };

  // For one message at a time. REQUIRES at destruction: released.
  class Reservation : public AutoUnlinkHook {
   public:
    Reservation(ReceiveBudget& budget, Receiver& receiver) : budget_(budget), receiver_(receiver) {}

    // Returns false if the message waits, in FIFO order. REQUIRES: released.
    bool Acquire(size_t byte_count);
    // Also ends a wait. Does not use the budget if there is neither a reservation nor a wait.
    void Release();

   private:
    friend class ReceiveBudget;

    ReceiveBudget& budget_;
    Receiver& receiver_;
    size_t byte_count_ = 0;
    bool is_granted_ = false;
    size_t missing_bytes_ = 0;  // At the previous check.
    int idle_check_count_ = 0;
  };

  explicit ReceiveBudget(Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  bool TryGrant(Reservation& reservation);
  void GrantWaiters();
  // Runs while messages wait. It counts checks instead of time, which a pause of this process would inflate.
  Task<> MonitorWaiters();
  void EvictStalledHolders();
  void EvictSlowHolders();

  Scheduler& scheduler_;
  size_t reserved_bytes_ = 0;
  int blocked_check_count_ = 0;  // Since the latest grant.
  IntrusiveList<Reservation> holders_;
  IntrusiveList<Reservation> waiters_;
  TaskScope monitor_;
};

}  // namespace mendfs
