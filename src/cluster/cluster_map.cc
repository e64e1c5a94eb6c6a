#include "cluster/cluster_map.h"

#include <algorithm>

#include "cluster/layout.h"

namespace mendfs {
namespace {

template <typename Map>
auto& SelectAddress(Map& map, size_t server_index) {
  if (server_index < map.GetInitialMemberCount())
    return map.set_addresses[server_index / kReplicaCount][server_index % kReplicaCount];
  const size_t offset = server_index - map.GetInitialMemberCount();
  return offset < map.spare_addresses.size() ? map.spare_addresses[offset]
                                             : map.added_addresses[offset - map.spare_addresses.size()];
}

}  // namespace

const Layout& ClusterMap::GetLayout() const {
  static const Layout kInitialLayout;
  return layout ? *layout : kInitialLayout;
}

bool ClusterMap::IsSetActive(size_t set_index) const {
  return !IsSetRemoved(set_index) && GetLayout().GetSetState(set_index) < SetState::kDraining;
}

bool ClusterMap::IsSetRemoved(size_t set_index) const {
  return std::ranges::binary_search(removed_set_indexes, set_index);
}

std::vector<size_t> ClusterMap::ListRemainingSetIndexes() const {
  std::vector<size_t> set_indexes;
  for (size_t set_index = 0; set_index < GetSetCount(); ++set_index) {
    if (!IsSetRemoved(set_index)) set_indexes.push_back(set_index);
  }
  return set_indexes;
}

bool ClusterMap::IsServerRemoved(size_t server_index) const {
  return std::ranges::binary_search(removed_server_indexes, server_index);
}

size_t ClusterMap::GetInitialServerIndex(size_t member_index) const {
  const size_t set_index = member_index / kReplicaCount;
  if (set_index < GetInitialSetCount()) return member_index;
  return added_set_servers[set_index - GetInitialSetCount()] + member_index % kReplicaCount;
}

std::optional<size_t> ClusterMap::FindInitialMemberIndex(size_t server_index) const {
  if (server_index < GetInitialMemberCount()) return server_index;
  const auto next = std::ranges::upper_bound(added_set_servers, server_index);
  if (next == added_set_servers.begin() || server_index - next[-1] >= kReplicaCount) return std::nullopt;
  const size_t set_index = GetInitialSetCount() + (next - added_set_servers.begin() - 1);
  return set_index * kReplicaCount + (server_index - next[-1]);
}

const std::string& ClusterMap::GetServerAddress(size_t server_index) const {
  return SelectAddress(*this, server_index);
}

void ClusterMap::SetServerAddress(size_t server_index, std::string address) {
  SelectAddress(*this, server_index) = std::move(address);
}

}  // namespace mendfs
