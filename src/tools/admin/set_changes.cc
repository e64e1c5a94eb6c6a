#include "tools/admin/set_changes.h"

#include <algorithm>

#include "client/layout/rebalance_plan.h"

namespace mendfs {
namespace {

std::optional<size_t> FindServerByAddress(const ClusterMap& map, const std::string& address) {
  for (size_t index = 0; index < map.GetServerCount(); ++index) {
    if (!map.IsServerRemoved(index) && map.GetServerAddress(index) == address) return index;
  }
  return std::nullopt;
}

// Returns the index of the first server if `map` has all of them in the roles of `addition`.
Result<std::optional<size_t>> FindEarlierAddition(const ClusterMap& map, const ServerAddition& addition) {
  const std::optional<size_t> first_index = FindServerByAddress(map, addition.servers.front().address);
  for (size_t offset = 0; offset < addition.servers.size(); ++offset) {
    const std::string& address = addition.servers[offset].address;
    const std::optional<size_t> index = FindServerByAddress(map, address);
    if (!index && !first_index) continue;
    if (index && first_index && *index == *first_index + offset && *index >= map.GetInitialMemberCount()) {
      const std::optional<size_t> member_index = map.FindInitialMemberIndex(*index);
      if (addition.are_spares ? !member_index
                              : member_index && *member_index % kReplicaCount == offset % kReplicaCount)
        continue;
    }
    const size_t known_index = index.value_or(first_index.value_or(0));
    return MakeError(EEXIST, "server {} already has the address {}", known_index,
                     map.GetServerAddress(known_index));
  }
  return first_index;
}

// The indexes of the spares in the configuration file must stay theirs.
void AddConfiguredServers(const ClusterMap& map, const ServerAddition& addition, Layout& layout) {
  for (size_t index = map.GetInitialMemberCount() + layout.added_servers.size(); index < map.GetServerCount();
       ++index) {
    layout.added_servers.push_back({map.GetServerAddress(index), index < addition.configured_domains.size()
                                                                     ? addition.configured_domains[index]
                                                                     : ""});
  }
  for (size_t index = layout.added_set_servers.size(); index < map.added_set_servers.size(); ++index) {
    layout.added_set_servers.push_back(map.added_set_servers[index]);
    layout.SetSetState(map.GetInitialSetCount() + index, addition.state);
  }
}

}  // namespace

Task<Result<size_t>> AddServers(Session& session, ServerAddition addition) {
  MENDFS_CHECK(!addition.servers.empty() &&
               (addition.are_spares || addition.servers.size() % kReplicaCount == 0));
  const ClusterMap& map = session.cluster.map;
  size_t first_index = 0;
  CO_RETURN_IF_ERROR(co_await ChangeLayout(session, [&](Layout& layout) -> Result<> {
    ASSIGN_OR_RETURN(const std::optional<size_t> earlier_index, FindEarlierAddition(map, addition));
    AddConfiguredServers(map, addition, layout);
    first_index = earlier_index.value_or(map.GetServerCount());
    if (earlier_index) return {};
    layout.added_servers.insert(layout.added_servers.end(), addition.servers.begin(), addition.servers.end());
    for (size_t offset = 0; !addition.are_spares && offset < addition.servers.size();
         offset += kReplicaCount) {
      layout.SetSetState(map.GetInitialSetCount() + layout.added_set_servers.size(), addition.state);
      layout.added_set_servers.push_back(static_cast<uint32_t>(first_index + offset));
    }
    if (map.GetInitialSetCount() + layout.added_set_servers.size() <= kMaxGrownSetCount &&
        layout.added_servers.size() <= kMaxAddedServerCount)
      return {};
    return MakeError(E2BIG, "a cluster can grow to {} sets, and by {} servers, including the removed ones",
                     kMaxGrownSetCount, kMaxAddedServerCount);
  }));
  co_return first_index;
}

Result<> CheckSetIndex(const ClusterMap& map, size_t set_index) {
  if (set_index >= map.GetInitialSetCount() + map.GetLayout().added_set_servers.size()) {
    return MakeError(EINVAL, "set index {} is out of range: the cluster has sets 0 to {}", set_index,
                     map.GetInitialSetCount() + map.GetLayout().added_set_servers.size() - 1);
  }
  if (map.IsSetRemoved(set_index)) return MakeError(EINVAL, "set {} has been removed", set_index);
  return {};
}

Task<Result<>> DrainSet(Session& session, size_t set_index) {
  co_return co_await ChangeLayoutAndPlan(session, [&](Layout& layout) -> Result<> {
    RETURN_IF_ERROR(CheckSetIndex(session.cluster.map, set_index));
    layout.SetSetState(set_index, SetState::kDraining);
    return {};
  });
}

Task<Result<>> CancelDrain(Session& session, size_t set_index) {
  co_return co_await ChangeLayoutAndPlan(session, [&](Layout& layout) -> Result<> {
    RETURN_IF_ERROR(CheckSetIndex(session.cluster.map, set_index));
    if (layout.GetSetState(set_index) == SetState::kDraining)
      layout.SetSetState(set_index, SetState::kActive);
    return {};
  });
}

Task<Result<>> PauseRebalance(Session& session) {
  co_return co_await ChangeLayout(session, [](Layout& layout) -> Result<> {
    layout.is_paused = true;
    return {};
  });
}

Task<Result<>> ResumeRebalance(Session& session) {
  const auto resume = [](Layout& layout) -> Result<> {
    layout.is_paused = false;
    return {};
  };
  const Result<> planned = co_await ChangeLayoutAndPlan(session, resume);
  if (planned) co_return {};
  // The other sets can continue while one is down.
  CO_RETURN_IF_ERROR(co_await ChangeLayout(session, resume));
  co_return MakeError(planned.error().code, "the rebalance continues with its previous plan, because {}",
                      planned.error().message);
}

}  // namespace mendfs
