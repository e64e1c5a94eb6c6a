// The flags with which a request passes the gate of a slot that the set does not serve.
#pragma once

#include <cstddef>
#include <optional>

#include "cluster/slot_map.h"

namespace mendfs {

// Both need the admin key.
struct RequestFlags {
  // If it is not 0, the request belongs to the import, or to the release, of this move.
  MoveId import_move_id = 0;
  // The request copies what the set holds to one of its own replicas, and bypasses the gates.
  bool is_replication = false;

  bool IsEmpty() const { return import_move_id == 0 && !is_replication; }
};

// Where the requests of a reader or a proposer go. The default follows the slot map.
struct SetBinding {
  // All keys go to this set, and a redirect fails the call with kIsRedirected.
  std::optional<size_t> set_index;
  RequestFlags flags;

  // Returns nothing if the slot map does not apply.
  std::optional<Slot> GetRoutedSlot(Slot slot) const {
    return set_index ? std::nullopt : std::optional(slot);
  }
};

}  // namespace mendfs
