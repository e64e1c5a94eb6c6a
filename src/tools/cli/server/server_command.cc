// mendfs server.
#include <spdlog/spdlog.h>

#include "runtime/event_loop.h"
#include "runtime/tcp_network.h"
#include "server/disk/posix_disk.h"
#include "tools/cli/command.h"
#include "tools/cli/server/server_directory.h"
#include "tools/cli/server/server_selection.h"
#include "tools/cli/server/server_subcommands.h"

namespace mendfs {
namespace {

// Below TimeoutStopSec of the systemd unit. A disk that hangs ends the shutdown earlier.
constexpr Duration kShutdownTimeout = 80s;

struct ServerArguments {
  ServerSelection selection;
  std::string listen_address;
};

Result<> RunServer(const ServerArguments& arguments) {
  ASSIGN_OR_RETURN(SelectedServer server, LoadSelectedServer(arguments.selection));
  ASSIGN_OR_RETURN(NetworkOptions network_options, server.config.MakeServerNetworkOptions());
  ASSIGN_OR_RETURN(NetworkOptions client_options, server.config.MakeNetworkOptions(Role::kClient));
  RETURN_IF_ERROR(CheckTiming(server.node_options.timing));
  server.node_options.listen_address = arguments.listen_address;
  const size_t index = arguments.selection.server_index;
  spdlog::info("mendfs {}: server {} at {}, directory {}", GetBuildInfo().release, index,
               server.config.GetServerAddress(index), server.directory.string());

  RETURN_IF_ERROR(PrepareServerDirectory(server.directory));
  const PrivateUmask private_umask;
  EventLoop loop;
  loop.StopOnTerminationSignals();
  if (!server.config.server_polling) loop.DisablePolling();
  loop.MonitorTurns(server.node_options.timing.long_turn_duration);
  TcpNetwork network(loop, std::move(network_options));
  TcpNetwork client_network(loop, std::move(client_options));
  server.node_options.client_network = &client_network;
  PosixDisk disk(loop, server.directory);
  ShutdownRequest shutdown(loop);
  std::optional<Error> error;
  const auto run_node = [&]() -> Task<> {
    error = co_await RunNode(loop, network, disk, server.node_options, &shutdown);
    loop.Stop();
  };
  const auto wait_for_timeout = [&]() -> Task<> { co_await loop.Sleep(kShutdownTimeout); };
  TaskScope tasks;
  tasks.Spawn(run_node());
  loop.Run();
  if (error) return tl::unexpected(*error);
  shutdown.SetRequested(true);
  const bool has_timed_out = loop.RunUntilStopped(wait_for_timeout()).has_value();
  if (!error) {
    return MakeError(ETIMEDOUT,
                     "the log is not sealed, so this server may need both peers after a reboot: {}",
                     has_timed_out ? fmt::format("the shutdown has taken {} s", kShutdownTimeout / 1s)
                                   : "a second signal has ended the shutdown");
  }
  if (error->code != ECANCELED) return tl::unexpected(*error);
  spdlog::info("stopped by a signal");
  return {};
}

void AddServerCommand(CLI::App& app) {
  const auto arguments = std::make_shared<ServerArguments>();
  CLI::App& server = *app.add_subcommand("server", "Run one storage server until SIGTERM or SIGINT");
  server.footer("An empty, corrupt or restored directory is rebuilt from the other two servers of the set.");
  CLI::App& run_options = *server.add_option_group("Server");
  AddServerSelectionOptions(run_options, arguments->selection);
  run_options.add_option("--listen", arguments->listen_address, "Overrides the configured address for bind")
      ->type_name("HOST:PORT");
  SetAction(server, [arguments] { return RunServer(*arguments); });

  AddDirectorySubcommands(server);
  AddMembershipSubcommands(server);

  for (CLI::App* subcommand : server.get_subcommands({})) {
    // Otherwise $MENDFS_CONFIG would select the group, and make its other options required.
    if (subcommand == &run_options) continue;
    subcommand->preparse_callback([&run_options, subcommand](size_t) {
      // The environment has not been read yet.
      for (const CLI::Option* option : run_options.get_options()) {
        if (option->count() > 0) {
          throw CLI::ValidationError(option->get_name(),
                                     "must follow the subcommand " + subcommand->get_name());
        }
      }
      run_options.disabled();
    });
  }
}

const CommandRegistration kServerRegistration(AddServerCommand);

}  // namespace
}  // namespace mendfs
