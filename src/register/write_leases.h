// The short leases that replicas grant with their replies to this client's accepts. The creator of a file
// reads it again at once, as when the kernel looks up the source of a rename. See journal/small-files.md.
#pragma once

#include <optional>

#include "base/expiring_map.h"
#include "register/accept_phase.h"
#include "register/lease_cache.h"

namespace mendfs {

class WriteLeases {
 public:
  explicit WriteLeases(ClusterClient& cluster) : cluster_(cluster) {}

  // For a client that looks up each name before it uses it, and whose clock cannot stop.
  void Enable() { is_enabled_ = true; }
  // The accepts of the next two lease durations ask for a lease on this entry or inode of a new file.
  void AddNewKey(const Key& key);

  // Ends the key's lease, as `request` does on the replicas. Returns AcceptRequest::requests_lease.
  bool StartAccept(const AcceptRequest& request, const Value& value);
  // REQUIRES: `value`, of the key's latest accept, is chosen.
  void FinishAccept(const Key& key, const Value& value, const AcceptReplies& replies);
  // Also refuses the lease of an accept in flight.
  void HandleRecall(const Key& key);

  // Returns null unless the key has a lease.
  SnapshotPointer FindValue(const Key& key);

 private:
  struct PendingAccept {
    Version version;
    TimePoint start_time;
  };

  struct Item {
    TimePoint request_deadline;
    std::optional<PendingAccept> accept;
    SnapshotPointer snapshot;
  };

  ClusterClient& cluster_;
  bool is_enabled_ = false;
  ExpiringMap<Item> items_;
};

}  // namespace mendfs
