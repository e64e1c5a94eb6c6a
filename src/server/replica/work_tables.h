// The rows that tell the healers which keys need work: the pending marks and missed logs of both peers, the
// unsettled keys, the locked files and the tombstones. They follow the states of the keys. See DeferredKeys
// for the fast path.
#pragma once

#include <array>
#include <cstddef>

#include "protocol/messages.h"
#include "server/replica/deferred_keys.h"
#include "server/replica/identity.h"
#include "server/replica/key_state.h"
#include "server/replica/missed_log.h"
#include "server/replica/tombstone_queue.h"
#include "server/replica/unfinished_changes.h"
#include "server/storage/store.h"

namespace mendfs {

// The value of a row in Table::kUnsettled.
struct UnsettledRow {
  uint64_t boot_id = 0;
  int64_t start_nanoseconds = 0;  // Monotonic time within that boot.
  bool is_orphan = false;

  // A row of an earlier boot starts at `boot_time`.
  TimePoint GetStartTime(uint64_t current_boot_id, TimePoint boot_time) const {
    return boot_id == current_boot_id ? TimePoint(Duration(start_nanoseconds)) : boot_time;
  }
};

class WorkTables {
 public:
  WorkTables(Scheduler& scheduler, Store& store, Identity& identity);

  Table GetPendingTable(size_t peer_index) const;
  PeerBacklog GetBacklog(size_t peer_index) const;
  // The same without the deferred keys.
  uint64_t CountMissedKeys(size_t peer_index) const;
  uint64_t GetUnsettledCount() const;
  uint64_t GetTombstoneCount() const;
  DeferredKeys& GetDeferredKeys() { return deferred_keys_; }
  MissedLog& GetMissedLog() { return missed_log_; }
  TombstoneQueue& GetTombstones() { return tombstones_; }
  UnfinishedChanges& GetUnfinishedChanges() { return unfinished_changes_; }
  // Sets the pending peers of `state` from the rows of `key`.
  void LoadPendingPeers(const Key& key, KeyState& state);

  // Precedes an accept. Defers the key unless it keeps a row anyway.
  void TryDefer(const Key& key, KeyState& state, bool will_be_unsettled);
  // For a key that DeferredKeys lists at a restart.
  void RestoreDeferred(KeyState& state);

  // The functions below may add a tombstone, so TombstoneQueue::Flush must follow them.

  // Gives the state the traits and pending peers of its new version. Returns the previous traits.
  ValueTraits ApplyChange(const Key& key, KeyState& state, const ValueTraits& traits,
                          ReplicaMask pending_peers);
  void SetPendingPeers(const Key& key, KeyState& state, ReplicaMask pending_peers);
  // Writes the rows that a deferred key still needs.
  void EndDeferral(const Key& key, KeyState& state);
  // The same, but moves the state's only pending mark to the missed log if that takes the record's `row`.
  // MissedLog::Flush must follow too.
  void EndDeferralWithLog(const Key& key, KeyState& state, std::string_view row);
  // For a logged record that the peer could not install.
  void RestorePendingMark(const Key& key, KeyState& state, size_t peer_index);
  // Gives a parked orphan its row again. See OpenOrphans.
  void RestoreUnsettledRow(const Key& key, const KeyState& state);

 private:
  // What the deferred keys would add to the tables.
  struct DeferredTotals {
    std::array<PeerBacklog, kReplicaCount> backlogs;
    uint64_t unsettled_count = 0;
    uint64_t tombstone_count = 0;
  };

  // For a key that is not deferred.
  bool HasUnsettledRow(const Key& key, const ValueTraits& traits);
  // Both do nothing for a deferred key.
  void UpdatePendingRows(const Key& key, const KeyState& state, ReplicaMask previous_peers,
                         uint64_t previous_file_bytes, TombstoneListing listing);
  void UpdateUnsettledRow(const Key& key, bool has_row, const KeyState& state);
  void EraseUnsettledRow(const Key& key);
  // Adds a deferred state to deferred_totals_ (sign 1) or subtracts it (sign -1).
  void CountIfDeferred(const KeyState& state, int sign);
  size_t GetPeerRank(size_t peer_index) const;

  Scheduler& scheduler_;
  Store& store_;
  Identity& identity_;
  DeferredKeys deferred_keys_;
  DeferredTotals deferred_totals_;
  MissedLog missed_log_;
  TombstoneQueue tombstones_;
  UnfinishedChanges unfinished_changes_;
};

}  // namespace mendfs
