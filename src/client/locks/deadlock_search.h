// Finds a cycle of processes on several clients that wait for each other's POSIX locks. Each holder's
// renewals store the waits of its process in the inode, and a waiter follows them.
#pragma once

#include <map>
#include <memory>
#include <utility>

#include "base/scheduler.h"
#include "base/task.h"
#include "protocol/lock_holders.h"

namespace mendfs {

class Session;

// The searches of one waiting request. They run in the background, because they read other files.
class DeadlockSearch {
 public:
  // The renewal counts at which holders have listed waits, by the ids of the holder and the wait.
  using RenewalCounts = std::map<std::pair<OperationId, OperationId>, uint32_t>;

  explicit DeadlockSearch(Session& session);

  // True once for each interval, unless a search is running.
  bool TakeTurn();
  void Start(const LockWait& wait);
  // The wait has the highest id in a cycle whose waits and locks have all existed at one time.
  bool ClosesCycle() const { return state_ != nullptr && state_->closes_cycle; }
  // True once after each search that has reached a joined holder, which lists no waits.
  bool TakeJoinedHolderFlag() { return state_ != nullptr && std::exchange(state_->has_joined_holder, false); }

 private:
  struct State {
    bool is_running = false;
    bool closes_cycle = false;
    bool has_joined_holder = false;
    RenewalCounts first_counts;  // Of the latest search that found no cycle among those of the one before.
  };

  static Task<> Search(Session& session, LockWait wait, std::shared_ptr<State> state);

  Session& session_;
  TimePoint start_time_;
  TimePoint turn_time_ = start_time_;
  std::shared_ptr<State> state_;  // Null until the first search.
};

}  // namespace mendfs
