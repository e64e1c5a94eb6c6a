// mendfs cluster up, down, add-set, kill, start, pause, resume and wipe.
#include <csignal>

#include "tools/cli/command.h"
#include "tools/cli/server/local_cluster.h"
#include "tools/cli/server/server_selection.h"

namespace mendfs {
namespace {

struct ClusterArguments {
  std::filesystem::path directory;
  std::optional<size_t> set_count;
  std::optional<size_t> mount_count;
  std::optional<size_t> spare_count;
  std::optional<uint32_t> replace_after_seconds;
  std::string mount_options = "rw";
  size_t server_index = 0;
  uint32_t timeout_seconds = 300;
};

// The options that apply only when the cluster is created.
Result<> CheckUnchangedOptions(const ClusterArguments& arguments, const Config& config) {
  const auto check = [&](std::string_view option, std::string_view name, auto given,
                         uint64_t stored) -> Result<> {
    if (given.value_or(stored) == stored) return {};
    return MakeError(EINVAL, "{} {} differs from the {} {} of the existing cluster in {}", option, *given,
                     name, stored, arguments.directory.string());
  };
  RETURN_IF_ERROR(check("--sets", "set count", arguments.set_count, config.cluster_map.GetInitialSetCount()));
  RETURN_IF_ERROR(
      check("--spares", "spare count", arguments.spare_count, config.cluster_map.spare_addresses.size()));
  return check("--replace-after", "replace_after_seconds", arguments.replace_after_seconds,
               config.replace_after / 1s);
}

Result<> StartCluster(const ClusterArguments& arguments) {
  const std::filesystem::path config_path = LocalCluster::GetConfigPath(arguments.directory);
  const bool is_new = !exists(config_path);
  if (is_new) {
    const std::chrono::seconds replace_after(
        arguments.replace_after_seconds.value_or(Timing().replace_after / 1s));
    RETURN_IF_ERROR(LocalCluster::Create(arguments.directory, arguments.set_count.value_or(1),
                                         arguments.spare_count.value_or(0), replace_after));
  }
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(arguments.directory));
  RETURN_IF_ERROR(CheckUnchangedOptions(arguments, cluster.GetConfig()));
  const size_t mount_count = arguments.mount_count.value_or(is_new ? 1 : cluster.CountMountPoints());
  RETURN_IF_ERROR(
      cluster.Start(mount_count, arguments.mount_options, std::chrono::seconds(arguments.timeout_seconds)));
  fmt::print("{} servers are running.\nconfig: {}\n", cluster.ListServerIndexes().size(),
             config_path.string());
  for (size_t index = 0; index < mount_count; ++index) {
    fmt::print("mount:  {}\n", cluster.GetMountPoint(index).string());
  }
  return {};
}

Result<> AddLocalSet(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::Open(arguments.directory));
  ASSIGN_OR_RETURN(const size_t set_index, cluster.AddSet(std::chrono::seconds(arguments.timeout_seconds)));
  const size_t first_index = cluster.GetConfig().cluster_map.GetInitialServerIndex(set_index * kReplicaCount);
  fmt::print("Set {} has the servers {} to {}. `mendfs rebalance wait` returns once it holds its share.\n",
             set_index, first_index, first_index + kReplicaCount - 1);
  return {};
}

void AddClusterCommand(CLI::App& app) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& group =
      *app.add_subcommand("cluster", "Run a whole cluster on one machine")->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    command.add_option("DIR", arguments->directory, "The cluster's directory")->required();
    return command;
  };
  // `action` is called with the cluster and a valid server index.
  const auto add_server_command = [&](const char* name, const char* description, const auto& action) {
    CLI::App& command = add_command(name, description);
    command.add_option("SERVER", arguments->server_index, "The index; the spares follow the members")
        ->check(CLI::Range(0, INT32_MAX).description(""))
        ->required();
    SetAction(command, [arguments, action]() -> Result<> {
      ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(arguments->directory));
      RETURN_IF_ERROR(CheckServerIndex(cluster.GetConfig(), arguments->server_index));
      return std::invoke(action, cluster, arguments->server_index);
    });
  };

  CLI::App& start = add_command("up", "Create or reopen a cluster; returns when it is ready");
  start.add_option("--sets", arguments->set_count, "Replica sets of three servers; default: 1, or as before")
      ->check(CLI::Range(1, 1024));
  start.add_option("--mounts", arguments->mount_count, "Mounts, at DIR/mounts/0..; default: 1, or as before")
      ->check(CLI::Range(0, 1024));
  start
      .add_option("--spares", arguments->spare_count,
                  "Spare servers, numbered after the members; default: 0, or as before")
      ->check(CLI::Range(0, 1024));
  start
      .add_option("--replace-after", arguments->replace_after_seconds,
                  fmt::format("A spare replaces a member that is silent for this long; default: {}",
                              Timing().replace_after / 1s))
      ->type_name("SECONDS")
      ->check(CLI::Range(1U, kMaxReplaceAfterSeconds).description(""));
  start.add_option("-o", arguments->mount_options,
                   "Comma-separated options for the mounts that this call starts");
  start.add_option("--timeout", arguments->timeout_seconds, "Fail if not ready after this many seconds")
      ->capture_default_str();
  SetAction(start, [arguments] { return StartCluster(*arguments); });
  SetAction(add_command("down", "Unmount and stop everything; the data stays"),
            [arguments] { return LocalCluster::Open(arguments->directory).and_then(&LocalCluster::Stop); });
  SetAction(add_command("add-set", "Start three more servers, and add them as a set"),
            [arguments] { return AddLocalSet(*arguments); });
  add_server_command("kill", "Send SIGKILL to a server", [](const LocalCluster& cluster, size_t index) {
    return StopProcesses(std::array{cluster.GetServerProcess(index)}, SIGKILL);
  });
  add_server_command("start", "Start a server; returns once it listens",
                     [arguments](const LocalCluster& cluster, size_t index) {
                       return cluster.StartServer(index, std::chrono::seconds(arguments->timeout_seconds));
                     });
  add_server_command("pause", "Send SIGSTOP to a server", [](const LocalCluster& cluster, size_t index) {
    return cluster.GetServerProcess(index).SendSignal(SIGSTOP);
  });
  add_server_command("resume", "Send SIGCONT to a server", [](const LocalCluster& cluster, size_t index) {
    return cluster.GetServerProcess(index).SendSignal(SIGCONT);
  });
  add_server_command("wipe", "Delete the replica of a stopped server", &LocalCluster::WipeServer);
}

const CommandRegistration kClusterRegistration(AddClusterCommand);

}  // namespace
}  // namespace mendfs
