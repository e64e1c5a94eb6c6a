// Orders the commits of one session on one key. Safety does not depend on it.
#pragma once

#include <memory>

#include "base/expiring_map.h"
#include "base/task.h"
#include "rpc/cluster_client.h"

namespace mendfs {

class CommitOrder {
 public:
  // Its destruction starts the next turn.
  using Turn = CompletionSignal;

  explicit CommitOrder(ClusterClient& cluster) : cluster_(cluster) {}

  // Waits for the previous turn on `key`, but at most one round timeout.
  Task<std::shared_ptr<Turn>> WaitForTurn(const Key& key) {
    const TimePoint now = cluster_.scheduler.GetTime();
    last_turns_.Evict(now, cluster_.timing.round_timeout, SIZE_MAX, kEvictionsPerUse);
    auto turn = std::make_shared<Turn>(cluster_.scheduler);
    if (Turn* previous = std::exchange(last_turns_.Touch(key, now), turn).lock().get())
      co_await previous->Wait(now + cluster_.timing.round_timeout);
    co_return turn;
  }

 private:
  ClusterClient& cluster_;
  ExpiringMap<std::weak_ptr<Turn>> last_turns_;
};

}  // namespace mendfs
