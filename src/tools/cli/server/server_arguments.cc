#include "tools/cli/server/server_arguments.h"

#include <algorithm>
#include <deque>

#include "config/failure_domains.h"
#include "runtime/address.h"

namespace mendfs {
namespace {

struct FailureDomain {
  std::string name;
  size_t position = 0;
  std::deque<std::string> addresses;
};

std::vector<FailureDomain> GroupByFailureDomain(std::span<const AddedServer> servers) {
  std::vector<FailureDomain> domains;
  for (const AddedServer& server : servers) {
    auto domain =
        std::ranges::find(domains, NormalizeFailureDomain(server.failure_domain),
                          [](const FailureDomain& each) { return NormalizeFailureDomain(each.name); });
    if (domain == domains.end() || server.failure_domain.empty())
      domain = domains.insert(domains.end(), {server.failure_domain, domains.size()});
    domain->addresses.push_back(server.address);
  }
  return domains;
}

}  // namespace

Result<std::vector<AddedServer>> ParseServerArguments(Config config, std::span<const std::string> arguments) {
  const size_t first_index = config.servers.size();
  // Such as a cluster on one machine, which could not have three domains.
  const bool lacks_domains = first_index > 0 && std::ranges::all_of(config.servers, &std::string::empty,
                                                                    &ServerConfig::failure_domain);
  for (const std::string& server : arguments) {
    const size_t separator = server.find('=');
    config.cluster_map.added_addresses.push_back(server.substr(0, separator));
    config.servers.push_back({separator == std::string::npos ? "" : server.substr(separator + 1)});
    if (separator != std::string::npos &&
        NormalizeFailureDomain(config.servers.back().failure_domain).empty())
      return MakeError(EINVAL, "{:?} has an empty failure domain", server);
  }
  std::vector<AddedServer> servers;
  for (size_t index = first_index; index < config.servers.size(); ++index) {
    ASSIGN_OR_RETURN(const Address address, ParseAddress(config.GetServerAddress(index)));
    const std::string domain = GetFailureDomain(config, index);
    if (!domain.empty() || !lacks_domains)
      config.servers[index].failure_domain = domain.empty() ? address.host : domain;
    servers.push_back({config.GetServerAddress(index), config.servers[index].failure_domain});
  }
  return servers;
}

// Each set takes a server from the three domains that have the most left, which succeeds if any order does.
Result<std::vector<AddedServer>> AssignReplicaSets(std::span<const AddedServer> servers) {
  if (servers.size() % kReplicaCount != 0)
    return MakeError(EINVAL, "the server count {} is not a multiple of {}", servers.size(), kReplicaCount);
  std::vector<FailureDomain> domains = GroupByFailureDomain(servers);
  for (const FailureDomain& domain : domains) {
    if (domain.addresses.size() <= servers.size() / kReplicaCount) continue;
    return MakeError(EINVAL, "failure domain \"{}\" has {} of {} servers, but may have at most a third",
                     domain.name, domain.addresses.size(), servers.size());
  }
  std::vector<AddedServer> members;
  while (members.size() < servers.size()) {
    std::ranges::sort(domains, {}, [](const FailureDomain& domain) {
      // The servers without a domain keep their order.
      return std::tuple(-std::ssize(domain.addresses), domain.name, domain.position);
    });
    for (FailureDomain& domain : std::span(domains).first(kReplicaCount)) {
      members.push_back({domain.addresses.front(), domain.name});
      domain.addresses.pop_front();
    }
  }
  return members;
}

std::vector<AddedServer> OrderByFailureDomain(std::span<const AddedServer> servers) {
  std::vector<AddedServer> ordered;
  for (const FailureDomain& domain : GroupByFailureDomain(servers)) {
    for (const std::string& address : domain.addresses) ordered.push_back({address, domain.name});
  }
  return ordered;
}

void PrintServerTable(const Config& config, size_t first_index, size_t end_index) {
  constexpr std::string_view kRow = "{:>5} {:>4}  {:<28} {}\n";
  fmt::print(kRow, "INDEX", "SET", "ADDRESS", "FAILURE DOMAIN");
  for (size_t index = first_index; index < end_index; ++index) {
    const std::optional<size_t> member_index = config.cluster_map.FindInitialMemberIndex(index);
    fmt::print(kRow, index, member_index ? std::to_string(*member_index / kReplicaCount) : "-",
               config.GetServerAddress(index), config.servers[index].failure_domain);
  }
}

}  // namespace mendfs
