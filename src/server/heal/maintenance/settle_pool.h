// What the sweeps of abandoned changes and of orphans share.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/heal/heal_context.h"

namespace mendfs {

// Runs one task per key with bounded concurrency. Tasks that stall do not delay those of other keys.
class SettlePool {
 public:
  explicit SettlePool(HealContext& context) : context_(context), task_finished_(context.scheduler) {}

  // Sleeps until the next sweep. The tasks that still run then count as stalled.
  Task<> WaitForNextSweep();
  // Waits for a free slot and starts `task`, unless the key's previous task still runs.
  Task<> StartTask(Key key, Task<Result<>> task);

 private:
  Task<> RunTask(Key key, Task<Result<>> task);
  void MarkTasksStalled();

  HealContext& context_;
  Signal task_finished_;
  absl::flat_hash_set<Key> running_keys_;
  uint64_t generation_ = 0;  // Tasks of earlier generations are stalled.
  size_t active_count_ = 0;
  TaskScope tasks_;
};

// A current peer has settled most of what a replica that is catching up still lists.
bool IsBehindPeer(HealContext& context);

// The age from which servers take an unfinished change for abandoned.
Duration GetSettleDelay(const HealContext& context);

// The replicas take turns, so that a key is normally settled by one of them. Returns this replica's added
// delay.
Duration GetTurnDelay(const Replica& replica, const Key& key);

}  // namespace mendfs
