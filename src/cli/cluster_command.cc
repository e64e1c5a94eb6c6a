// mendfs cluster up, down, kill, start, pause, resume and wipe.
#include <csignal>

#include "cli/command.h"
#include "cli/local_cluster.h"
#include "cli/server_selection.h"

namespace mendfs {
namespace {

struct ClusterArguments {
  std::filesystem::path directory;
  std::optional<size_t> set_count;
  std::optional<size_t> mount_count;
  std::string mount_options = "rw";
  size_t server_index = 0;
  uint32_t timeout_seconds = 300;
};

Result<> StartCluster(const ClusterArguments& arguments) {
  const std::filesystem::path config_path = LocalCluster::GetConfigPath(arguments.directory);
  const bool is_new = !exists(config_path);
  if (is_new) RETURN_IF_ERROR(LocalCluster::Create(arguments.directory, arguments.set_count.value_or(1)));
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(arguments.directory));
  const size_t set_count = cluster.GetConfig().cluster_map.set_addresses.size();
  if (arguments.set_count.value_or(set_count) != set_count) {
    return MakeError(EINVAL, "--sets {} differs from the set count {} of the existing cluster in {}",
                     *arguments.set_count, set_count, arguments.directory.string());
  }
  const size_t mount_count = arguments.mount_count.value_or(is_new ? 1 : cluster.CountMountPoints());
  RETURN_IF_ERROR(
      cluster.Start(mount_count, arguments.mount_options, std::chrono::seconds(arguments.timeout_seconds)));
  fmt::print("{} servers are running.\nconfig: {}\n", set_count * kReplicaCount, config_path.string());
  for (size_t index = 0; index < mount_count; ++index) {
    fmt::print("mount:  {}\n", cluster.GetMountPoint(index).string());
  }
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
    command.add_option("SERVER", arguments->server_index, "The index; servers 3k..3k+2 form set k")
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
  start.add_option("-o", arguments->mount_options,
                   "Comma-separated options for the mounts that this call starts");
  start.add_option("--timeout", arguments->timeout_seconds, "Fail if not ready after this many seconds")
      ->capture_default_str();
  SetAction(start, [arguments] { return StartCluster(*arguments); });
  SetAction(add_command("down", "Unmount and stop everything; the data stays"),
            [arguments] { return LocalCluster::Open(arguments->directory).and_then(&LocalCluster::Stop); });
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

const CommandRegistration kRegistration(AddClusterCommand);

}  // namespace
}  // namespace mendfs
