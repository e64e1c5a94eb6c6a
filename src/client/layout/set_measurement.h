// Asks the sets for what the planner needs: their capacities, and the size of each slot.
#pragma once

#include <optional>
#include <vector>

#include "protocol/capacity.h"
#include "rpc/cluster_client.h"

namespace mendfs {

struct ClusterMeasurement {
  // By set index. A joining or draining set without slots has no value unless its three members vote.
  std::vector<std::optional<SetCapacity>> capacities;
  // Both by slot. The slots of a set with very many blobs count as equal.
  std::vector<uint16_t> owners;
  std::vector<uint64_t> slot_bytes;
};

// Needs the admin key. Fails with EROFS if a set in use has no quorum.
Task<Result<ClusterMeasurement>> MeasureCluster(ClusterClient& cluster);

}  // namespace mendfs
