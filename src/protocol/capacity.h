// The capacity of a replica set. statfs, fallocate and the reports all derive it here.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "cluster/cluster_map.h"
#include "protocol/server_status.h"

namespace mendfs {

// The space for one copy of the data.
struct SetCapacity {
  uint64_t total_bytes = 0;            // Of the smallest member, also while that member is down.
  uint64_t free_bytes = 0;             // What writes can still use. It excludes the reserve.
  uint64_t data_bytes = 0;             // The blobs and the index of the fullest member.
  uint64_t blob_count = 0;             // Likewise.
  uint64_t usable_bytes = UINT64_MAX;  // The most of that which the smallest voter can hold.
};

// `members` has the status of each member that answered. Returns nothing unless two of them vote.
std::optional<SetCapacity> ComputeSetCapacity(
    std::span<const std::optional<ServerStatus>, kReplicaCount> members);

}  // namespace mendfs
