#include "tools/admin/fsck_gates.h"

#include "protocol/value_rules.h"

namespace mendfs {

void GateChecker::AddGate(size_t set_index, const Key& key, const Record& record) {
  const Result<Value> value = DecodeValue(key, record.value);
  const SlotGate* gate = value ? value->FindGate() : nullptr;
  if (gate == nullptr) return;
  Gates& gates = slots_[GetSlot(key)];
  gates.owner_count += gate->IsForeign() ? 0 : 1;
  gates.has_initial_gate |= set_index == map_.GetInitialSetIndex(GetSlot(key));
  gates.state_hash ^= HashVersion(record.version);
}

void GateChecker::ReportProblems(FsckFindings& findings) const {
  if (slots_.empty() && map_.removed_set_indexes.empty()) return;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const auto found = slots_.find(slot);
    const Gates gates = found != slots_.end() ? found->second : Gates();
    const bool has_initial_owner =
        !gates.has_initial_gate && !map_.IsSetRemoved(map_.GetInitialSetIndex(slot));
    const int owner_count = gates.owner_count + (has_initial_owner ? 1 : 0);
    if (owner_count != 1) {
      findings.Add(MakeSlotGateKey(slot), gates.state_hash,
                   fmt::format("{} sets own slot {}", owner_count, slot));
    }
  }
}

}  // namespace mendfs
