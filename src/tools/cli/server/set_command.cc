// mendfs set add, drain and remove, and mendfs spare add.
#include <algorithm>

#include "tools/admin/remove_set.h"
#include "tools/cli/command.h"
#include "tools/cli/server/server_addition.h"
#include "tools/cli/server/server_arguments.h"

namespace mendfs {
namespace {

struct SetArguments {
  std::filesystem::path config_path;
  std::vector<std::string> servers;
  size_t set_index = 0;
  bool cancels = false;
  bool is_forced = false;
};

Result<> SaveChangedConfig(const Config& config, const std::filesystem::path& path) {
  const Result<> saved = SaveConfig(config, path);
  if (saved) return {};
  return MakeError(
      saved.error().code,
      "the cluster has changed, but not its configuration file; repeat the command with a writable "
      "copy: {}",
      FormatError(saved.error()));
}

Result<> RunServerAddition(const SetArguments& arguments, bool are_spares) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  // Bad arguments need no cluster. The default failure domains then also follow the added servers.
  RETURN_IF_ERROR(ParseServerArguments(client->config, arguments.servers));
  RETURN_IF_ERROR(client->loop.RunUntilComplete(RefreshLayout(client->session)));
  Config extended = client->config;
  RETURN_IF_ERROR(ApplyLayout(extended, client->session.cluster.map.encoded_layout));
  ASSIGN_OR_RETURN(std::vector<AddedServer> servers, ParseServerArguments(extended, arguments.servers));
  if (!are_spares) {
    ASSIGN_OR_RETURN(servers, AssignReplicaSets(servers));
  }
  ASSIGN_OR_RETURN(const size_t first_index, AddServersToCluster(*client, {servers, are_spares}));
  RETURN_IF_ERROR(SaveChangedConfig(client->config, arguments.config_path));
  PrintServerTable(client->config, first_index, first_index + servers.size());
  fmt::print("\nCopy {} and both keys to the new servers. The other machines need no new file.\n",
             arguments.config_path.string());
  if (are_spares) {
    fmt::print("On each, run:   mendfs server --config cluster.toml --index INDEX --directory DIR\n");
    return {};
  }
  fmt::print(
      "On each, once:  mendfs format server --config cluster.toml --index INDEX --directory DIR\n"
      "Then run:       mendfs server --config cluster.toml --index INDEX --directory DIR\n"
      "Data moves to a set once its three servers run. `mendfs rebalance status` shows the progress.\n");
  return {};
}

Result<> RunSetDrain(const SetArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  const size_t index = arguments.set_index;
  if (arguments.cancels) {
    RETURN_IF_ERROR(client->loop.RunUntilComplete(CancelDrain(client->session, index)));
    fmt::print("Set {} gets its share of the data again.\n", index);
  } else {
    RETURN_IF_ERROR(client->loop.RunUntilComplete(DrainSet(client->session, index)));
    fmt::print("Set {0} is draining. Run `mendfs rebalance wait`, and then `mendfs set remove {0}`.\n",
               index);
  }
  if (client->session.cluster.map.GetLayout().is_paused)
    fmt::print("Nothing moves until `mendfs rebalance resume`.\n");
  return {};
}

Result<> RunSetRemove(const SetArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  const size_t index = arguments.set_index;
  const ClusterMap& map = client->config.cluster_map;
  RETURN_IF_ERROR(client->loop.RunUntilComplete(RefreshLayout(client->session)));
  // A repetition only writes the file.
  if (map.IsSetRemoved(index) || !client->session.cluster.map.IsSetRemoved(index))
    RETURN_IF_ERROR(client->loop.RunUntilComplete(RemoveSet(client->session, index, arguments.is_forced)));
  RETURN_IF_ERROR(client->ExtendConfig());
  RETURN_IF_ERROR(SaveChangedConfig(client->config, arguments.config_path));
  fmt::print("Set {} is removed. Its servers may be stopped and erased.\n", index);
  if (map.ListRemainingSetIndexes().front() >= map.GetInitialSetCount()) {
    fmt::print(
        "No initial set is left. Before you stop them, copy {} to every machine: a program\n"
        "that starts with the original file would find no server.\n",
        arguments.config_path.string());
  }
  return {};
}

void AddSetCommands(CLI::App& app) {
  const auto add_command = [](CLI::App& group, const char* name, const char* description,
                              const auto& action) {
    const auto arguments = std::make_shared<SetArguments>();
    CLI::App* command = group.add_subcommand(name, description);
    AddConfigOption(*command, arguments->config_path);
    SetAction(*command, [arguments, action] { return action(*arguments); });
    return std::pair(command, arguments);
  };
  const auto add_set_option = [](CLI::App& command, SetArguments& arguments) {
    command.add_option("SET", arguments.set_index, "The index of the set")
        ->check(CLI::Range(0, INT32_MAX).description(""))
        ->required();
  };
  CLI::App& set = *app.add_subcommand("set", "Add and retire replica sets while clients keep running")
                       ->require_subcommand(1);
  const auto [add, add_arguments] = add_command(
      set, "add", "Add sets of three new servers; data moves to them by itself",
      [](const SetArguments& arguments) { return RunServerAddition(arguments, /*are_spares=*/false); });
  add->add_option("SERVER", add_arguments->servers, kServerArgumentHelp)->required();
  add->footer("It rewrites the configuration file, which the new servers need. Start them afterwards.");

  const auto [drain, drain_arguments] =
      add_command(set, "drain", "Move all data of a set to the others", RunSetDrain);
  add_set_option(*drain, *drain_arguments);
  drain->add_flag("--cancel", drain_arguments->cancels, "End a drain, and give the set its share again");

  const auto [remove, remove_arguments] =
      add_command(set, "remove", "Take a drained set out of the cluster", RunSetRemove);
  add_set_option(*remove, *remove_arguments);
  remove->add_flag("--force", remove_arguments->is_forced,
                   "Remove a set that does not answer, if the other sets have all slots");
  remove->footer("It is refused until the set is empty, and rewrites the configuration file.");

  CLI::App& spare = *app.add_subcommand("spare", "Manage the spare servers")->require_subcommand(1);
  const auto [add_spare, spare_arguments] = add_command(
      spare, "add", "Add spares to a running cluster",
      [](const SetArguments& arguments) { return RunServerAddition(arguments, /*are_spares=*/true); });
  add_spare->add_option("SERVER", spare_arguments->servers, kServerArgumentHelp)->required();
  add_spare->footer("It rewrites the configuration file, which the new servers need. Start them afterwards.");
}

const CommandRegistration kSetRegistration(AddSetCommands);

}  // namespace
}  // namespace mendfs
