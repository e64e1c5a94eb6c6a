// mendfs monitor.
#include "tools/cli/command.h"
#include "tools/cli/command_client.h"
#include "tools/monitor/monitor.h"

namespace mendfs {
namespace {

struct MonitorArguments {
  std::filesystem::path config_path;
  MonitorOptions options;
};

Result<> ServeMonitor(const MonitorArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path, Role::kClient));
  client->loop.StopOnTerminationSignals();
  return client->loop.RunUntilStopped(RunMonitor(client->session, client->config, arguments.options))
      .value_or(Result<>());
}

void AddMonitorCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MonitorArguments>();
  CLI::App& monitor =
      *app.add_subcommand("monitor", "Serve the status page and the Prometheus metrics of the cluster");
  monitor.footer(
      "Runs until SIGTERM or SIGINT. The page is read-only, has no login, and shows host names and project "
      "paths.");
  AddConfigOption(monitor, arguments->config_path);
  monitor.add_option("--listen", arguments->options.listen_address, "The HTTP address")
      ->type_name("HOST:PORT")
      ->envname("MENDFS_MONITOR_ADDRESS")
      ->capture_default_str();
  monitor
      .add_option("--interval", arguments->options.poll_interval_seconds,
                  "Seconds between polls of the servers")
      ->capture_default_str()
      ->check(CLI::Range(1, 3600));
  SetAction(monitor, [arguments] { return ServeMonitor(*arguments); });
}

const CommandRegistration kMonitorRegistration(AddMonitorCommand);

}  // namespace
}  // namespace mendfs
