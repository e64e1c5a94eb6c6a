// The gates that this replica has stored, and which requests they admit.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <vector>

#include "base/test_hooks.h"
#include "rpc/request_flags.h"
#include "server/replica/identity.h"
#include "server/replica/lost_keys.h"

namespace mendfs {

struct StoredGate {
  SlotGate gate;
  Version version;
  TimePoint change_time;      // When `version` was stored, or the replica was opened.
  uint64_t change_count = 0;  // Since the replica was opened.
  // Since when the slot's orphans may be deleted. TimePoint::min() if that precedes the replica's start.
  TimePoint collection_start_time = TimePoint::min();
};

// In Table::kMetadata: the number of sets in the configuration of the store's latest adoption, in big endian.
inline constexpr std::string_view kAdoptedSetCountKey = "replica adopted set count";

// For an offline command.
SlotGate LoadSlotGate(Store& store, const ReplicaMetadata& metadata, Slot slot);

// Whether a layout that has removed the store's set is no proof that other sets have its files: the store may
// be a backup from before the drain, to which the whole cluster has returned.
bool MayHoldRestoredSlots(Store& store, const ReplicaMetadata& metadata);

class SlotGates {
 public:
  // Reads the gates from `store`.
  SlotGates(Scheduler& scheduler, Store& store, Identity& identity, const LostKeys& lost_keys);

  // Also for a slot without a record.
  SlotGate Get(Slot slot) const;
  GateState GetState(Slot slot) const;
  // Returns null if the gate has no record.
  const StoredGate* Find(Slot slot) const;
  const absl::btree_map<Slot, StoredGate>& GetStored() const { return stored_; }
  // The replica serves the ordinary requests for the slot.
  bool IsOwned(Slot slot) const { return CheckSlot(slot, {}) == Status::kOk; }
  // See SlotGate::IsForeign.
  bool IsForeign(Slot slot) const { return GetState(slot) >= GateState::kMoved; }
  std::optional<SlotLocation> FindLocation(Slot slot) const {
    return Get(slot).FindLocation(slot, identity_.GetSetIndex());
  }
  // The set has all reports of the file.
  bool MayDeleteOrphan(const Key& inode_key) const;
  // The history of a key without a record is at or below it.
  Clock GetHorizon(Slot slot) const;
  // The ballots and observations of the slot's earlier owners are at or below it.
  Clock GetHandoverClock(Slot slot) const;

  // Returns kPending for a request that must wait until the gate changes. The result holds until the caller's
  // next suspension. Without `rule`, a source ignores its gate.
  Status CheckSlot(Slot slot, RequestFlags flags, SafetyRule rule = SafetyRule::kGateRefusesReads) const;
  // The same, but the key of a gate passes.
  Status CheckKey(std::string_view key, RequestFlags flags,
                  SafetyRule rule = SafetyRule::kGateRefusesReads) const {
    return GetKind(key) == KeyKind::kSlotGate ? Status::kOk : CheckSlot(GetSlot(key), flags, rule);
  }
  // Resumes when the gate of any slot has changed.
  Waiter WaitForChange(TimePoint deadline) { return changed_.Wait(deadline); }

  // Unverified gates admit only replication. See server/heal/membership/gate_recovery.h.
  void SetUnverified(bool is_unverified) { is_unverified_ = is_unverified; }
  bool AreUnverified() const { return is_unverified_; }

  // `listener` is called within each change of a gate, which is not durable yet. It must store no record.
  void AddListener(std::function<void(Slot)> listener) { listeners_.push_back(std::move(listener)); }
  // For RecordTable. `row` is the encoded record.
  void HandleStoredGate(Slot slot, std::string_view row);

 private:
  void SetGate(Slot slot, std::string_view row);

  Scheduler& scheduler_;
  Store& store_;
  Identity& identity_;
  const LostKeys& lost_keys_;
  bool is_unverified_ = false;
  absl::btree_map<Slot, StoredGate> stored_;
  std::vector<std::function<void(Slot)>> listeners_;
  Signal changed_{scheduler_};
};

}  // namespace mendfs
