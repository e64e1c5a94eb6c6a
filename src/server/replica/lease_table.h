// The read leases that this replica has granted. A change to a leased key waits until they end.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <optional>

#include "base/expiring_map.h"
#include "base/scheduler.h"
#include "protocol/keys.h"
#include "protocol/value.h"

namespace mendfs {

class LeaseTable {
 public:
  using HolderId = uint64_t;
  static constexpr HolderId kNoHolder = UINT64_MAX;

  LeaseTable(Scheduler& scheduler, Duration duration, std::function<void(HolderId, const Key&)> send_recall);

  // Returns the duration of the lease, or zero if a change is waiting or the table is full. A grant
  // never shortens the holder's earlier lease.
  Duration Grant(const Key& key, HolderId holder, Duration max_duration = Duration::max());
  void Release(const Key& key, HolderId holder);
  // See AcceptRequest::requests_lease. Returns false where Grant would return zero.
  bool GrantWriteLease(const Key& key, HolderId holder, Duration duration, Version version,
                       ProposerId author);
  // Ends the write lease that `author` has on `version`, if there is one.
  void EndWriteLease(const Key& key, Version version, ProposerId author);
  bool HasLeases(const Key& key) { return leases_.Find(key) != nullptr; }
  bool HasUnexpiredLeases(const Key& key);
  // Returns when the key has no lease. The caller must apply its change before it suspends again.
  Task<> Recall(const Key& key) { return Recall(key, kNoHolder, std::nullopt); }
  // Sends the recalls again that `holder` has not answered.
  void RepeatRecalls(HolderId holder);
  void EvictExpired(size_t max_visit_count);

  // Optional. Is called for each lease that ends without a release, before a change of its key.
  std::function<void(std::string_view key, TimePoint expiry)> handle_expiry;

 protected:
  bool IsHeldBy(const Key& key, HolderId holder);
  // Makes the lease last for at least `duration`, also while a change waits. REQUIRES: the holder has a
  // lease.
  void Prolong(const Key& key, HolderId holder, Duration duration);
  // Of some unexpired lease of another holder.
  std::optional<TimePoint> FindOtherExpiry(const Key& key, HolderId holder);
  // Leaves the lease of `exempt_holder`, and grants none until `next_step` has returned too.
  Task<> Recall(const Key& key, HolderId exempt_holder, std::optional<Task<>> next_step);

 private:
  struct WriteLease {
    HolderId holder = kNoHolder;
    Version version;
    ProposerId author = 0;
  };

  struct Leases {
    absl::btree_map<HolderId, TimePoint> expiry_by_holder;
    size_t waiting_change_count = 0;
    HolderId exempt_holder = kNoHolder;     // Of all waiting changes.
    std::optional<WriteLease> write_lease;  // Until its holder gets another lease.
  };

  void EraseExpired(std::string_view key, Leases& leases);

  Scheduler& scheduler_;
  Duration duration_;
  std::function<void(HolderId, const Key&)> send_recall_;
  Signal released_;
  ExpiringMap<Leases> leases_;
  absl::btree_set<Key> recalled_keys_;  // Those for which a change waits.
};

}  // namespace mendfs
