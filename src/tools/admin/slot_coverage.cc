#include "tools/admin/slot_coverage.h"

#include <algorithm>

#include "base/key_order.h"
#include "client/layout/layout_register.h"
#include "rpc/map_refresher.h"
#include "rpc/retry.h"

namespace mendfs {

Task<std::vector<size_t>> SlotCoverage::StartRound() {
  if (++round_count_ == 1 && cluster_.map.layout_version > 0) co_await RefreshSlotMap(cluster_);
  remaining_slots_.assign(cluster_.GetSetCount(), {});
  for (Slot slot = kSlotCount; slot-- > 0;) {
    if (slots_[slot].is_complete) continue;
    slots_[slot].location = cluster_.GetSlotMap().GetLocation(slot);
    remaining_slots_[slots_[slot].location.set_index].push_back(slot);
  }
  std::vector<size_t> set_indexes;
  for (size_t index = 0; index < remaining_slots_.size(); ++index) {
    const bool is_in_service = !cluster_.map.IsSetRemoved(index) &&
                               cluster_.map.GetLayout().GetSetState(index) != SetState::kJoining;
    if (!remaining_slots_[index].empty() || (IsFirstRound() && is_in_service)) set_indexes.push_back(index);
  }
  co_return set_indexes;
}

Task<Result<>> SlotCoverage::VerifyPage(size_t set_index) {
  // The header of the page may have revealed the first layout.
  if (cluster_.map.layout_version == 0 && !cluster_.GetMapRefresher().HasSeenChanges()) co_return {};
  ReplicaSet& set = cluster_.GetSet(set_index);
  for (Retry retry(cluster_); !co_await MergeSlotMapOfSet(set);) {
    if (!co_await retry.BackOff()) co_return set.MakeNoQuorumError();
  }
  co_return {};
}

bool SlotCoverage::ClaimKey(size_t set_index, const Key& key) {
  SlotScan& scan = slots_[GetSlot(key)];
  if (scan.is_complete || scan.location.set_index != set_index || !HasStayed(GetSlot(key)) ||
      key < scan.next_key)
    return false;
  scan.next_key = GetSuccessorKey(key);
  return true;
}

std::optional<Key> SlotCoverage::Advance(size_t set_index, std::optional<Key> next_key) {
  std::vector<Slot>& slots = remaining_slots_[set_index];
  for (; !slots.empty() && (!next_key || MakeSlotPrefix(slots.back() + 1) <= *next_key); slots.pop_back())
    slots_[slots.back()].is_complete = HasStayed(slots.back());
  if (IsFirstRound() || !next_key) return next_key;
  if (slots.empty()) return std::nullopt;
  return std::max({*next_key, MakeSlotPrefix(slots.back()), slots_[slots.back()].next_key});
}

}  // namespace mendfs
