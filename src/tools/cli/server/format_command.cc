// mendfs format cluster, mendfs format server.
#include <algorithm>
#include <string>
#include <vector>

#include "tools/cli/command.h"
#include "tools/cli/server/cluster_creation.h"
#include "tools/cli/server/server_arguments.h"
#include "tools/cli/server/server_directory.h"

namespace mendfs {
namespace {

struct FormatClusterArguments {
  std::filesystem::path output_directory;
  std::vector<std::string> servers;
  std::vector<std::string> spares;
  bool encryption = true;
};

// Assigns the members to sets. The spares follow them.
Result<Config> MakeNewConfig(const FormatClusterArguments& arguments) {
  std::vector<std::string> words = arguments.servers;
  words.insert(words.end(), arguments.spares.begin(), arguments.spares.end());
  ASSIGN_OR_RETURN(const std::vector<AddedServer> parsed, ParseServerArguments({}, words));
  ASSIGN_OR_RETURN(std::vector<AddedServer> servers,
                   AssignReplicaSets(std::span(parsed).first(arguments.servers.size())));
  Config config{.encryption = arguments.encryption};
  config.cluster_map.set_addresses.resize(servers.size() / kReplicaCount);
  config.cluster_map.spare_addresses.resize(arguments.spares.size());
  std::ranges::move(OrderByFailureDomain(std::span(parsed).last(arguments.spares.size())),
                    std::back_inserter(servers));
  for (const AddedServer& server : servers) {
    config.cluster_map.SetServerAddress(config.servers.size(), server.address);
    config.servers.push_back({server.failure_domain});
  }
  return config;
}

Result<> FormatCluster(const FormatClusterArguments& arguments) {
  const std::filesystem::path config_path = arguments.output_directory / "cluster.toml";
  if (exists(config_path)) return MakeError(EEXIST, "{} already describes a cluster", config_path.string());
  ASSIGN_OR_RETURN(const Config config, MakeNewConfig(arguments));
  RETURN_IF_ERROR(CreateClusterConfig(config, config_path));
  PrintServerTable(config, 0, config.servers.size());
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
  cluster.add_option("SERVER", arguments->servers, kServerArgumentHelp)->required();
  cluster.add_option("--spare", arguments->spares, "A spare server; may be repeated")
      ->type_name("HOST:PORT[=FAILURE_DOMAIN]")
      ->allow_extra_args(false);
  cluster.add_flag("--encryption,!--no-encryption", arguments->encryption,
                   "Encrypt all traffic, the default, or only the handshake");
  SetAction(cluster, [arguments] { return FormatCluster(*arguments); });

  const auto selection = std::make_shared<ServerSelection>();
  CLI::App& server =
      *format.add_subcommand("server", "Initialize one server's directory in a new cluster or an added set");
  server.footer(
      "Never format a replacement disk: start the server on the empty directory, and it is rebuilt.");
  AddServerSelectionOptions(server, *selection);
  SetAction(server, [selection] { return FormatSelectedServer(*selection); });
}

const CommandRegistration kFormatRegistration(AddFormatCommand);

}  // namespace
}  // namespace mendfs
