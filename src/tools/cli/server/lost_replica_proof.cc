#include "tools/cli/server/lost_replica_proof.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

#include "base/task_group.h"
#include "rpc/retry.h"
#include "rpc/server_connection.h"
#include "server/node/abandoned_addresses.h"

namespace mendfs {

std::optional<size_t> FindOtherSet(const HealSummary& summary, size_t server_index, size_t set_index) {
  const ServerStatus* status = summary.FindStatus(server_index);
  if (status != nullptr && status->GetSetIndex().value_or(set_index) != set_index)
    return status->GetSetIndex();
  for (size_t index = 0; index < summary.sets.size(); ++index) {
    const auto members = std::span(summary.servers).subspan(index * kReplicaCount, kReplicaCount);
    const auto reports_set = [&](const ServerBacklog& member) {
      return member.status && member.status->GetSetIndex() == index;
    };
    if (index != set_index && std::ranges::any_of(members, reports_set) &&
        std::ranges::count(members, server_index, &ServerBacklog::server_index) > 0)
      return index;
  }
  return std::nullopt;
}

ServerAddressSet ListPossibleReplicas(const HealSummary& summary, Store& store,
                                      const ReplicaMetadata& metadata, const ClusterMap& map) {
  const size_t set_index = metadata.member_index / kReplicaCount;
  const AbandonedAddresses addresses(store);
  ServerAddressSet servers;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Member& member = metadata.membership.members[index];
    servers.emplace(member.server_index, member.GetAddress(map));
    servers.emplace(addresses.GetPeerAddress(index).server_index, addresses.GetPeerAddress(index).address);
    const ServerBacklog& reported = summary.servers[(set_index * kReplicaCount) + index];
    servers.emplace(reported.server_index, reported.address);
  }
  for (const ServerBacklog& spare : summary.spares) servers.emplace(spare.server_index, spare.address);
  std::erase_if(servers, [&](const auto& server) {
    return server.first == metadata.server_index || server.second.empty() ||
           FindOtherSet(summary, server.first, set_index);
  });
  return servers;
}

Task<Result<ServerAddressSet>> ListSilentServers(ClusterClient& cluster, ServerAddressSet servers,
                                                 size_t set_index,
                                                 std::span<const size_t> destroyed_indexes) {
  ServerAddressSet silent_servers;
  const auto ask_server = [&](size_t server_index, std::string address) -> Task<Result<>> {
    ServerConnection server(cluster, server_index, address);
    const bool is_destroyed = std::ranges::count(destroyed_indexes, server_index) > 0;
    const Duration timeout = cluster.timing.round_timeout;
    Result<ServerStatus> status = co_await server.Call(StatusRequest{}, timeout);
    // A server does not listen while it changes its role.
    Retry retry(cluster, timeout);
    while (!status && !is_destroyed && co_await retry.BackOff())
      status = co_await server.Call(StatusRequest{}, timeout);
    if (!status && !is_destroyed) silent_servers.emplace(server_index, address);
    if (!status || status->state > ReplicaState::kVoting || status->GetSetIndex() != set_index) co_return {};
    co_return MakeError(EBUSY, "server {} at {} has a usable replica, so the set needs no recovery",
                        server_index, address);
  };
  TaskGroup calls(cluster.scheduler);
  for (const auto& [server_index, address] : servers) calls.Spawn(ask_server(server_index, address));
  CO_RETURN_IF_ERROR(co_await calls.Join());
  co_return silent_servers;
}

Result<> CheckNoServerIsSilent(const ServerAddressSet& silent_servers) {
  std::vector<std::string> names;
  std::set<size_t> server_indexes;
  for (const auto& [server_index, address] : silent_servers) {
    names.push_back(fmt::format("server {} at {}", server_index, address));
    server_indexes.insert(server_index);
  }
  if (names.empty()) return {};
  return MakeError(
      EBUSY,
      "no answer from {}; a replica there could form a second set and lose acknowledged writes. "
      "Start each server at that address, on an empty directory if its disk is lost. If its store can "
      "never run again, add --destroyed-server {}",
      fmt::join(names, ", "), fmt::join(server_indexes, " --destroyed-server "));
}

}  // namespace mendfs
