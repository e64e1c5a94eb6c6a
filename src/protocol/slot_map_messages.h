// The requests that spread the layout and the slot map.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/slot_map.h"

namespace mendfs {

struct SlotMapReply {
  std::string encoded_layout;           // Empty unless it is newer than the caller's.
  std::vector<SlotLocation> locations;  // See SlotMap::ListLocations.
};

// The fields describe what the caller has. The default values ask for everything.
struct GetSlotMapRequest {
  using Reply = SlotMapReply;
  uint64_t layout_version = 0;
  SlotMap::RangeDigests digests{};
};

// Announces a new layout or slot map to a server. It needs the admin key.
struct MergeSlotMapRequest {
  using Reply = bool;  // The server lacked some of it.
  SlotMapReply map;
};

}  // namespace mendfs
