// mendfs format cluster, mendfs format server.
#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "config/failure_domains.h"
#include "runtime/address.h"
#include "tools/cli/command.h"
#include "tools/cli/server/cluster_creation.h"
#include "tools/cli/server/server_directory.h"

namespace mendfs {
namespace {

struct FormatClusterArguments {
  std::filesystem::path output_directory;
  std::vector<std::string> servers;
  std::vector<std::string> spares;
  bool encryption = true;
};

struct FailureDomain {
  std::string name;
  std::deque<std::string> addresses;
};

// Returns the members and then the spares, in the order of the arguments. The addresses are all in
// spare_addresses.
Result<Config> ParseServers(const FormatClusterArguments& arguments) {
  Config config;
  for (const auto* servers : {&arguments.servers, &arguments.spares}) {
    for (const std::string& server : *servers) {
      const size_t separator = server.find('=');
      config.cluster_map.spare_addresses.push_back(server.substr(0, separator));
      config.servers.push_back({separator == std::string::npos ? "" : server.substr(separator + 1)});
      if (separator != std::string::npos &&
          NormalizeFailureDomain(config.servers.back().failure_domain).empty())
        return MakeError(EINVAL, "{:?} has an empty failure domain", server);
    }
  }
  for (size_t index = 0; index < config.servers.size(); ++index) {
    ASSIGN_OR_RETURN(const Address address, ParseAddress(config.GetServerAddress(index)));
    const std::string domain = GetFailureDomain(config, index);
    config.servers[index].failure_domain = domain.empty() ? address.host : domain;
  }
  return config;
}

std::vector<FailureDomain> GroupByFailureDomain(const Config& parsed, size_t first_index, size_t end_index) {
  std::vector<FailureDomain> domains;
  for (size_t index = first_index; index < end_index; ++index) {
    const std::string& name = parsed.servers[index].failure_domain;
    auto domain = std::ranges::find(domains, NormalizeFailureDomain(name), [](const FailureDomain& each) {
      return NormalizeFailureDomain(each.name);
    });
    if (domain == domains.end()) domain = domains.insert(domain, {name});
    domain->addresses.push_back(parsed.GetServerAddress(index));
  }
  return domains;
}

// Each set takes a server from the three domains that have the most left, which succeeds if any order does.
Result<Config> AssignReplicaSets(const Config& parsed, size_t server_count) {
  if (server_count % kReplicaCount != 0) {
    return MakeError(EINVAL, "the server count {} is not a multiple of {}", server_count, kReplicaCount);
  }
  std::vector<FailureDomain> domains = GroupByFailureDomain(parsed, 0, server_count);
  Config config;
  config.cluster_map.set_addresses.resize(server_count / kReplicaCount);
  for (const FailureDomain& domain : domains) {
    if (domain.addresses.size() <= config.cluster_map.set_addresses.size()) continue;
    return MakeError(EINVAL, "failure domain \"{}\" has {} of {} servers, but may have at most a third",
                     domain.name, domain.addresses.size(), server_count);
  }
  for (auto& addresses : config.cluster_map.set_addresses) {
    std::ranges::sort(domains, {}, [](const FailureDomain& domain) {
      return std::pair(-std::ssize(domain.addresses), domain.name);
    });
    for (size_t member = 0; member < kReplicaCount; ++member) {
      addresses[member] = domains[member].addresses.front();
      domains[member].addresses.pop_front();
      config.servers.push_back({.failure_domain = domains[member].name});
    }
  }
  return config;
}

Result<> FormatCluster(const FormatClusterArguments& arguments) {
  const std::filesystem::path config_path = arguments.output_directory / "cluster.toml";
  if (exists(config_path)) return MakeError(EEXIST, "{} already describes a cluster", config_path.string());
  ASSIGN_OR_RETURN(const Config parsed, ParseServers(arguments));
  ASSIGN_OR_RETURN(Config config, AssignReplicaSets(parsed, arguments.servers.size()));
  for (const FailureDomain& domain :
       GroupByFailureDomain(parsed, arguments.servers.size(), parsed.servers.size())) {
    for (const std::string& address : domain.addresses) {
      config.cluster_map.spare_addresses.push_back(address);
      config.servers.push_back({.failure_domain = domain.name});
    }
  }
  config.encryption = arguments.encryption;
  RETURN_IF_ERROR(CreateClusterConfig(config, config_path));

  fmt::print("{:>5} {:>4}  {:<28} {}\n", "INDEX", "SET", "ADDRESS", "FAILURE DOMAIN");
  for (size_t index = 0; index < config.servers.size(); ++index) {
    fmt::print("{:>5} {:>4}  {:<28} {}\n", index,
               index < config.cluster_map.GetMemberCount() ? std::to_string(index / kReplicaCount) : "-",
               config.GetServerAddress(index), config.servers[index].failure_domain);
  }
  fmt::print(
      "\nCopy cluster.toml and client.key from {} to every machine, and admin.key to the servers only.\n"
      "On each server, once:  mendfs format server --config cluster.toml --index INDEX --directory DIR\n"
      "Then run:              mendfs server --config cluster.toml --index INDEX --directory DIR\n"
      "On each client:        mendfs mount --config cluster.toml MOUNT_POINT\n",
      arguments.output_directory.string());
  return {};
}

Result<> FormatSelectedServer(const ServerSelection& selection) {
  ASSIGN_OR_RETURN(const SelectedServer server, LoadSelectedServer(selection));
  RETURN_IF_ERROR(PrepareServerDirectory(server.directory));
  const PrivateUmask private_umask;
  return FormatServer(selection);
}

void AddFormatCommand(CLI::App& app) {
  CLI::App& format =
      *app.add_subcommand("format", "Create a cluster on several machines")->require_subcommand(1);

  const auto arguments = std::make_shared<FormatClusterArguments>();
  CLI::App& cluster = *format.add_subcommand("cluster", "Write cluster.toml and the keys of a new cluster");
  cluster.add_option("DIR", arguments->output_directory, "The output directory")->required();
  cluster
      .add_option("SERVER", arguments->servers,
                  "HOST:PORT[=FAILURE_DOMAIN] of each server. The default is that of the host's other "
                  "servers, or the host.")
      ->required();
  cluster.add_option("--spare", arguments->spares, "A spare server; may be repeated")
      ->type_name("HOST:PORT[=FAILURE_DOMAIN]")
      ->allow_extra_args(false);
  cluster.add_flag("--encryption,!--no-encryption", arguments->encryption,
                   "Encrypt all traffic, the default, or only the handshake");
  SetAction(cluster, [arguments] { return FormatCluster(*arguments); });

  const auto selection = std::make_shared<ServerSelection>();
  CLI::App& server = *format.add_subcommand("server", "Initialize one server's directory in a new cluster");
  server.footer(
      "Never format a replacement disk: start the server on the empty directory, and it is rebuilt.");
  AddServerSelectionOptions(server, *selection);
  SetAction(server, [selection] { return FormatSelectedServer(*selection); });
}

const CommandRegistration kFormatRegistration(AddFormatCommand);

}  // namespace
}  // namespace mendfs
