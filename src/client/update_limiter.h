// Bounds the updates of one key that a session runs at once. A value holds a limited number of edits or
// receipts, and any number of updates that competed for those would use up their retries.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <utility>

#include "base/result.h"
#include "base/scheduler.h"
#include "base/task.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// For the operations that add a receipt to one entry, or an intent to one inode.
inline constexpr size_t kMaxConcurrentLinks = 32;

class UpdateLimiter {
 public:
  class Permit : public AutoUnlinkHook {
   public:
    Permit(UpdateLimiter& limiter, Key key)
        : limiter_(limiter), key_(std::move(key)), granted_(limiter.cluster_.scheduler) {}
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    // Waits in FIFO order while `limit` permits of the key are held. Fails as WaitForQuorum does, so that the
    // waits for an outage do not add up. Call it at most once.
    Task<Result<>> Acquire(size_t limit);

   private:
    UpdateLimiter& limiter_;
    Key key_;
    Signal granted_;
    bool is_granted_ = false;
  };

  explicit UpdateLimiter(ClusterClient& cluster) : cluster_(cluster) {}

 private:
  struct KeyState {
    size_t granted_count = 0;
    IntrusiveList<Permit> waiters;
  };

  ClusterClient& cluster_;
  absl::node_hash_map<Key, KeyState> states_;
};

}  // namespace mendfs
