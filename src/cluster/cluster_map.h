// The servers and the replica sets of a cluster, and the initial assignment of slots to the sets.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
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

struct Layout;

// A member index is 3 * set index + replica index. Returns those of the other two members of the set.
inline std::array<size_t, 2> GetPeerServerIndexes(size_t member_index) {
  const size_t first_index = member_index - member_index % kReplicaCount;
  return {first_index + (member_index + 1) % kReplicaCount, first_index + (member_index + 2) % kReplicaCount};
}

// A server keeps its index for life. Servers 3k..3k+2 are the first members of the initial set k. Spares and
// the servers of added sets follow them. Membership says which servers form a set now. A map only
// grows, so an index or a reference to an address stays valid. See layout.h.
struct ClusterMap {
  std::string cluster_id;
  std::vector<std::array<std::string, kReplicaCount>> set_addresses;  // Of the initial sets.
  // The spares before the first added set. A configuration file may list only the first of them.
  std::vector<std::string> spare_addresses;
  std::deque<std::string> added_addresses;  // Of all further servers, also the spares among them.
  // For each added set, the index of the first of its three initial members. Sorted.
  std::vector<uint32_t> added_set_servers;
  // Both are sorted. A removed set has no slots, and its last members are removed with it.
  std::vector<uint32_t> removed_set_indexes;
  std::vector<uint32_t> removed_server_indexes;
  // ApplyLayout sets these three.
  uint64_t layout_version = 0;
  std::string encoded_layout;
  std::shared_ptr<const Layout> layout;

  // The reference is valid until the next ApplyLayout.
  const Layout& GetLayout() const;
  size_t GetInitialSetCount() const { return set_addresses.size(); }
  // Includes the removed sets, whose indexes are never used again.
  size_t GetSetCount() const { return set_addresses.size() + added_set_servers.size(); }
  // The owner of a slot that has never moved.
  size_t GetInitialSetIndex(Slot slot) const { return slot % set_addresses.size(); }
  bool IsSetRemoved(size_t set_index) const;
  // The set is neither draining nor removed.
  bool IsSetActive(size_t set_index) const;
  std::vector<size_t> ListRemainingSetIndexes() const;

  // The limit of the member indexes.
  size_t GetMemberCount() const { return GetSetCount() * kReplicaCount; }
  size_t GetInitialMemberCount() const { return set_addresses.size() * kReplicaCount; }
  size_t GetServerCount() const {
    return GetInitialMemberCount() + spare_addresses.size() + added_addresses.size();
  }
  bool IsServerRemoved(size_t server_index) const;
  // The server that is formatted as the member at `member_index`.
  size_t GetInitialServerIndex(size_t member_index) const;
  // The inverse. Returns nothing for a server that is formatted as a spare.
  std::optional<size_t> FindInitialMemberIndex(size_t server_index) const;
  bool HasSpares() const { return GetServerCount() > GetMemberCount(); }

  const std::string& GetServerAddress(size_t server_index) const;
  void SetServerAddress(size_t server_index, std::string address);
  ServerIdentity MakeServerIdentity(size_t server_index, Duration lease_duration,
                                    std::optional<size_t> member_index = std::nullopt) const {
    return {.cluster_id = cluster_id,
            .placement = {.set_count = static_cast<uint32_t>(GetInitialSetCount())},
            .server_index = static_cast<uint32_t>(server_index),
            .lease_nanoseconds = lease_duration.count(),
            .member_index = std::optional<uint32_t>(member_index)};
  }
};

}  // namespace mendfs
