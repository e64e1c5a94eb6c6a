// The request for the space that a replica has, or is about to have.
#pragma once

#include <array>
#include <cstdint>

#include "cluster/cluster_map.h"

namespace mendfs {

struct FreeSpaceReply {
  uint64_t usable_bytes = 0;   // The most data that the store can hold beside other programs' files.
  uint64_t free_bytes = 0;     // Includes garbage, deleted files, and the orphans that nobody has open.
  bool awaits_repair = false;  // No orphan is deleted until then.
  std::array<bool, kReplicaCount> lagging_peers{};  // By replica index: it may lack earlier changes.
};

struct MeasureFreeSpaceRequest {
  using Reply = FreeSpaceReply;
  uint32_t sufficient_percent = 0;  // The replica stops counting once this share of its usable bytes is free.
};

}  // namespace mendfs
