// The replica sets of a cluster and the assignment of slots to them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "base/server_identity.h"

namespace mendfs {

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kQuorumSize = 2;
inline constexpr uint32_t kSlotCount = 16384;

using Slot = uint16_t;

// A member index is 3 * set index + replica index. Returns those of the other two members of the set.
inline std::array<size_t, 2> GetPeerServerIndexes(size_t member_index) {
  const size_t first_index = member_index - member_index % kReplicaCount;
  return {first_index + (member_index + 1) % kReplicaCount, first_index + (member_index + 2) % kReplicaCount};
}

// A server keeps its index for life. Servers 3k..3k+2 are the first members of set k, and the spares follow
// those of the last set. Membership says which servers form a set now. The set count is fixed at format.
struct ClusterMap {
  std::string cluster_id;
  std::vector<std::array<std::string, kReplicaCount>> set_addresses;
  std::vector<std::string> spare_addresses;

  size_t GetSetIndex(Slot slot) const { return slot % set_addresses.size(); }
  size_t GetMemberCount() const { return set_addresses.size() * kReplicaCount; }
  size_t GetServerCount() const { return GetMemberCount() + spare_addresses.size(); }
  const std::string& GetServerAddress(size_t server_index) const {
    return server_index < GetMemberCount()
               ? set_addresses[server_index / kReplicaCount][server_index % kReplicaCount]
               : spare_addresses[server_index - GetMemberCount()];
  }
  void SetServerAddress(size_t server_index, std::string address) {
    (server_index < GetMemberCount()
         ? set_addresses[server_index / kReplicaCount][server_index % kReplicaCount]
         : spare_addresses[server_index - GetMemberCount()]) = std::move(address);
  }
  ServerIdentity MakeServerIdentity(size_t server_index, Duration lease_duration,
                                    std::optional<size_t> member_index = std::nullopt) const {
    return {.cluster_id = cluster_id,
            .placement = {.set_count = static_cast<uint32_t>(set_addresses.size())},
            .server_index = static_cast<uint32_t>(server_index),
            .lease_nanoseconds = lease_duration.count(),
            .member_index = std::optional<uint32_t>(member_index)};
  }
};

}  // namespace mendfs
