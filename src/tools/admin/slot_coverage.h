// Lets the scans of whole sets visit each key once, at the set that owns its slot, while slots move. A slot
// that moves before its end is reached continues in the next round, at its new set.
#pragma once

#include <optional>
#include <vector>

#include "rpc/cluster_client.h"

namespace mendfs {

class SlotCoverage {
 public:
  explicit SlotCoverage(ClusterClient& cluster) : cluster_(cluster) {}

  // Returns the sets to scan, or none once all slots are complete. The first round has every set in service.
  Task<std::vector<size_t>> StartRound();
  bool IsFirstRound() const { return round_count_ == 1; }

  // Must follow each page, and precede the next two calls for its keys. A set starts to erase a slot only
  // after it has stored the move, so its slot map shows whether the page is complete.
  Task<Result<>> VerifyPage(size_t set_index);
  // Returns whether this scan should visit `key`, and then counts it as visited. REQUIRES: IsValidKey(key).
  bool ClaimKey(size_t set_index, const Key& key);
  // The scan has passed all keys below `next_key`, or all keys. Returns the key from which it must continue,
  // or nothing if the set has no slot left. The first round skips no key.
  std::optional<Key> Advance(size_t set_index, std::optional<Key> next_key);

 private:
  struct SlotScan {
    bool is_complete = false;
    SlotLocation location;  // At the start of the round.
    Key next_key;           // Follows the visited keys.
  };

  bool HasStayed(Slot slot) const { return cluster_.GetSlotMap().GetLocation(slot) == slots_[slot].location; }

  ClusterClient& cluster_;
  int round_count_ = 0;
  std::vector<SlotScan> slots_ = std::vector<SlotScan>(kSlotCount);
  // By set index: the slots that its scan has yet to pass, in falling order.
  std::vector<std::vector<Slot>> remaining_slots_;
};

}  // namespace mendfs
