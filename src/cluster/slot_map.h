// The sets that own the slots, as far as one process knows. The map is a hint: the gates of the replicas
// decide, and redirect a request that an outdated map has sent to them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "cluster/cluster_map.h"

namespace mendfs {

// Increases with each attempt to move a slot. It is 0 before the first.
using MoveId = uint32_t;

// The set owns the slot after all of its moves up to `move_id`.
struct SlotLocation {
  Slot slot = 0;
  uint32_t set_index = 0;
  MoveId move_id = 0;

  bool operator==(const SlotLocation&) const = default;
};

class SlotMap {
 public:
  static constexpr size_t kRangeCount = 64;
  // One for each range of consecutive slots. It is 0 if no slot of the range has moved.
  using RangeDigests = std::array<uint64_t, kRangeCount>;

  explicit SlotMap(size_t initial_set_count);

  size_t GetSetIndex(Slot slot) const { return GetLocation(slot).set_index; }
  SlotLocation GetLocation(Slot slot) const {
    if (slot < owners_.size() && owners_[slot].move_id > 0)
      return {slot, owners_[slot].set_index, owners_[slot].move_id};
    return {slot, static_cast<uint32_t>(slot % initial_set_count_), 0};
  }
  size_t GetSlotCount(size_t set_index) const {
    return set_index < slot_counts_.size() ? slot_counts_[set_index] : 0;
  }
  // The sum of all move ids. A map with a higher version has a location that this one lacks.
  uint64_t GetVersion() const { return version_; }
  const RangeDigests& GetDigests() const { return digests_; }
  // Returns the slots that have moved, in the ranges whose digests differ from `known_digests`.
  std::vector<SlotLocation> ListLocations(const RangeDigests& known_digests = {}) const;

  // Returns false if the slot is invalid, or if its move id in this map is not lower.
  bool Merge(const SlotLocation& location);

 private:
  struct Owner {
    uint32_t set_index = 0;
    MoveId move_id = 0;
  };

  size_t initial_set_count_;
  std::vector<Owner> owners_;          // By slot. Empty until a slot has moved.
  std::vector<uint32_t> slot_counts_;  // By set index.
  RangeDigests digests_{};
  uint64_t version_ = 0;
};

}  // namespace mendfs
