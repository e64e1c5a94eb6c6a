#include "tools/cli/server/server_addition.h"

#include <algorithm>

namespace mendfs {
namespace {

// The layout can never be changed back, so it must get nothing that a configuration file would refuse.
Result<> CheckNewServers(const Config& config, const std::vector<AddedServer>& servers) {
  Config extended = config;
  for (const AddedServer& server : servers) {
    extended.cluster_map.added_addresses.push_back(server.address);
    extended.servers.push_back({server.failure_domain});
  }
  return CheckConfig(extended);
}

}  // namespace

Result<size_t> AddServersToCluster(CommandClient& client, ServerAddition addition) {
  RETURN_IF_ERROR(CheckNewServers(client.config, addition.servers));
  RETURN_IF_ERROR(client.loop.RunUntilComplete(RefreshLayout(client.session)));
  RETURN_IF_ERROR(client.ExtendConfig());
  // AddServers recognizes a repetition of the command, which only writes the file.
  const ClusterMap& map = client.config.cluster_map;
  if (std::ranges::count(map.added_addresses, addition.servers.front().address) == 0)
    RETURN_IF_ERROR(CheckNewServers(client.config, addition.servers));
  for (const ServerConfig& server : client.config.servers)
    addition.configured_domains.push_back(server.failure_domain);
  ASSIGN_OR_RETURN(const size_t first_index,
                   client.loop.RunUntilComplete(AddServers(client.session, std::move(addition))));
  RETURN_IF_ERROR(client.ExtendConfig());
  return first_index;
}

}  // namespace mendfs
