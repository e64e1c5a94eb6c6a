#include "cluster/slot_map.h"

#include <algorithm>

#include "base/checksum.h"

namespace mendfs {
namespace {

constexpr size_t kSlotsPerRange = kSlotCount / SlotMap::kRangeCount;

uint64_t ComputeMoveDigest(Slot slot, MoveId move_id) {
  return move_id == 0 ? 0 : ComputeChecksum({}, (uint64_t{slot} << 32U) | move_id);
}

}  // namespace

SlotMap::SlotMap(size_t initial_set_count)
    : initial_set_count_(initial_set_count), slot_counts_(initial_set_count) {
  for (size_t index = 0; index < initial_set_count; ++index)
    slot_counts_[index] = (kSlotCount + initial_set_count - 1 - index) / initial_set_count;
}

std::vector<SlotLocation> SlotMap::ListLocations(const RangeDigests& known_digests) const {
  std::vector<SlotLocation> locations;
  for (size_t range_index = 0; range_index < kRangeCount && !owners_.empty(); ++range_index) {
    if (digests_[range_index] == known_digests[range_index]) continue;
    for (size_t slot = range_index * kSlotsPerRange; slot < (range_index + 1) * kSlotsPerRange; ++slot) {
      if (owners_[slot].move_id > 0) locations.push_back(GetLocation(static_cast<Slot>(slot)));
    }
  }
  return locations;
}

bool SlotMap::Merge(const SlotLocation& location) {
  const Slot slot = location.slot;
  const MoveId known_id = GetLocation(slot).move_id;
  if (slot >= kSlotCount || location.move_id <= known_id) return false;
  --slot_counts_[GetSetIndex(slot)];
  slot_counts_.resize(std::max<size_t>(slot_counts_.size(), location.set_index + size_t{1}));
  ++slot_counts_[location.set_index];
  owners_.resize(kSlotCount);
  owners_[slot] = {location.set_index, location.move_id};
  digests_[slot / kSlotsPerRange] ^=
      ComputeMoveDigest(slot, known_id) ^ ComputeMoveDigest(slot, location.move_id);
  version_ += location.move_id - known_id;
  return true;
}

}  // namespace mendfs
