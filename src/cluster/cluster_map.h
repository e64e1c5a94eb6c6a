// The replica sets of a cluster and the assignment of slots to them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "base/server_identity.h"

namespace mendfs {

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kQuorumSize = 2;
inline constexpr uint32_t kSlotCount = 16384;

using Slot = uint16_t;

// The other two servers of the set.
inline std::array<size_t, 2> GetPeerServerIndexes(size_t server_index) {
  const size_t first_index = server_index - server_index % kReplicaCount;
  return {first_index + (server_index + 1) % kReplicaCount, first_index + (server_index + 2) % kReplicaCount};
}

// Servers 3k..3k+2 form set k. The set count is fixed when the cluster is formatted.
struct ClusterMap {
  std::string cluster_id;
  std::vector<std::array<std::string, kReplicaCount>> set_addresses;

  size_t GetSetIndex(Slot slot) const { return slot % set_addresses.size(); }
  const std::string& GetServerAddress(size_t server_index) const {
    return set_addresses[server_index / kReplicaCount][server_index % kReplicaCount];
  }
  ServerIdentity MakeServerIdentity(size_t server_index, Duration lease_duration) const {
    return {.cluster_id = cluster_id,
            .placement = {.set_count = static_cast<uint32_t>(set_addresses.size())},
            .server_index = static_cast<uint32_t>(server_index),
            .lease_nanoseconds = lease_duration.count()};
  }
};

}  // namespace mendfs
