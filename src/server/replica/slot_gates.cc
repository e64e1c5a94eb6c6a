#include "server/replica/slot_gates.h"

#include <algorithm>
#include <bitset>

#include "base/codec.h"

namespace mendfs {
namespace {

// The store's counter with a bit for each range of slots that has a gate. Unlike a row, it survives a salvage
// of the index, and it spares a cluster that has moved nothing 16,384 lookups at each start.
constexpr size_t kGateRangesCounter = 26;
using GateRanges = std::bitset<64>;
constexpr uint32_t kSlotsPerGateRange = kSlotCount / GateRanges().size();

bool AllowsCollection(const SlotGate& gate) { return !gate.IsForeign() && !gate.keeps_orphans; }

// A gate without a valid state admits nothing.
SlotGate DecodeGate(const Record& record) {
  const Result<Value> value = Decode<Value>(record.value);
  const SlotGate* gate = value ? value->FindGate() : nullptr;
  return gate != nullptr && gate->state <= GateState::kImporting ? *gate
                                                                 : SlotGate{.state = GateState::kMoved};
}

}  // namespace

SlotGate LoadSlotGate(Store& store, const ReplicaMetadata& metadata, Slot slot) {
  const std::optional<std::string> row = store.Get(Table::kRecords, MakeSlotGateKey(slot));
  return row ? DecodeGate(DecodeTrusted<Record>(*row))
             : SlotGate::MakeInitial(slot, metadata.member_index / kReplicaCount, metadata.set_count);
}

bool MayHoldRestoredSlots(Store& store, const ReplicaMetadata& metadata) {
  for (Slot slot = 0; slot < kSlotCount && !metadata.adoptions.empty(); ++slot) {
    if (const SlotGate gate = LoadSlotGate(store, metadata, slot); !gate.IsForeign() || gate.needs_release)
      return true;
  }
  return false;
}

SlotGates::SlotGates(Scheduler& scheduler, Store& store, Identity& identity, const LostKeys& lost_keys)
    : scheduler_(scheduler), store_(store), identity_(identity), lost_keys_(lost_keys) {
  const GateRanges ranges(store_.GetCounter(kGateRangesCounter));
  for (Slot slot = 0; ranges.any() && slot < kSlotCount; ++slot) {
    if (!ranges[slot / kSlotsPerGateRange]) continue;
    if (const std::optional<std::string> row = store_.Get(Table::kRecords, MakeSlotGateKey(slot)))
      SetGate(slot, *row);
  }
}

const StoredGate* SlotGates::Find(Slot slot) const {
  const auto stored = stored_.find(slot);
  return stored != stored_.end() ? &stored->second : nullptr;
}

SlotGate SlotGates::Get(Slot slot) const {
  const StoredGate* stored = Find(slot);
  return stored != nullptr
             ? stored->gate
             : SlotGate::MakeInitial(slot, identity_.GetSetIndex(), identity_.GetMetadata().set_count);
}

GateState SlotGates::GetState(Slot slot) const {
  if (const StoredGate* stored = Find(slot)) return stored->gate.state;
  return slot % identity_.GetMetadata().set_count == identity_.GetSetIndex() ? GateState::kOwned
                                                                             : GateState::kMoved;
}

bool SlotGates::MayDeleteOrphan(const Key& inode_key) const {
  const Slot slot = GetSlot(inode_key);
  const StoredGate* stored = Find(slot);
  return (IsOwned(slot) || !IsEnabled(SafetyRule::kCollectorNeedsOwnedGate)) &&
         (stored == nullptr || !stored->gate.MayLackReport(GetFileId(inode_key)) ||
          !IsEnabled(SafetyRule::kOrphansHaveGracePeriod));
}

Clock SlotGates::GetHorizon(Slot slot) const {
  const StoredGate* stored = IsEnabled(SafetyRule::kGateCarriesHorizon) ? Find(slot) : nullptr;
  return std::max(identity_.GetMetadata().horizon, stored != nullptr ? stored->gate.horizon : 0);
}

Clock SlotGates::GetHandoverClock(Slot slot) const {
  const StoredGate* stored = IsEnabled(SafetyRule::kGateCarriesHorizon) ? Find(slot) : nullptr;
  return stored != nullptr ? std::max(stored->gate.horizon, stored->gate.handover_clock) : 0;
}

Status SlotGates::CheckSlot(Slot slot, RequestFlags flags, SafetyRule rule) const {
  if (flags.is_replication) return Status::kOk;
  if (is_unverified_) return Status::kBusy;
  if (lost_keys_.GetCount() > 0 && lost_keys_.Contains(MakeSlotGateKey(slot))) return Status::kBusy;
  const GateState state = GetState(slot);
  if (flags.import_move_id != 0) {
    const bool is_current =
        Get(slot).move_id == flags.import_move_id || !IsEnabled(SafetyRule::kImportChecksMoveId);
    return state >= GateState::kMoved && is_current ? Status::kOk : Status::kStaleMove;
  }
  if (state == GateState::kOwned) return Status::kOk;
  if (state != GateState::kImporting && Find(slot) != nullptr && !IsEnabled(rule)) return Status::kOk;
  return state == GateState::kMoved ? Status::kWrongSet : Status::kPending;
}

void SlotGates::SetGate(Slot slot, std::string_view row) {
  const auto record = DecodeTrusted<Record>(row);
  StoredGate& stored = stored_[slot];
  stored.gate = DecodeGate(record);
  stored.version = record.version;
  stored.change_time = scheduler_.GetTime();
}

void SlotGates::HandleStoredGate(Slot slot, std::string_view row) {
  const GateRanges ranges(store_.GetCounter(kGateRangesCounter));
  if (!ranges[slot / kSlotsPerGateRange])
    store_.SetCounter(kGateRangesCounter, GateRanges(ranges).set(slot / kSlotsPerGateRange).to_ullong());
  const SlotGate previous = Get(slot);
  SetGate(slot, row);
  StoredGate& stored = stored_[slot];
  ++stored.change_count;
  if (!AllowsCollection(previous) || previous.handover_clock != stored.gate.handover_clock)
    stored.collection_start_time = stored.change_time;
  // A refused proposer must see a clock that passes the gate, also if heal has brought it.
  identity_.CoverClock(std::min(GetHandoverClock(slot), kMaxClock));
  changed_.NotifyAll();
  for (const auto& listener : listeners_) listener(slot);
}

}  // namespace mendfs
