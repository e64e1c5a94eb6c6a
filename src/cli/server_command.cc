// mendfs server, mendfs server adopt.
#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/server_selection.h"
#include "disk/posix_disk.h"
#include "runtime/event_loop.h"
#include "runtime/tcp_network.h"

namespace mendfs {
namespace {

struct ServerArguments {
  ServerSelection selection;
  std::string listen_address;
};

Result<> RunServer(const ServerArguments& arguments) {
  ASSIGN_OR_RETURN(SelectedServer server, LoadSelectedServer(arguments.selection));
  ASSIGN_OR_RETURN(NetworkOptions network_options, server.config.MakeNetworkOptions(Role::kAdmin));
  server.node_options.listen_address = arguments.listen_address;
  const size_t index = arguments.selection.server_index;
  spdlog::info("mendfs {}: server {} at {}, directory {}", MENDFS_VERSION, index,
               server.config.GetServerAddress(index), server.directory.string());

  EventLoop loop;
  loop.StopOnTerminationSignals();
  TcpNetwork network(loop, std::move(network_options));
  PosixDisk disk(loop, server.directory);
  const std::optional<Error> error = loop.RunUntilStopped(RunNode(loop, network, disk, server.node_options));
  if (error) return tl::unexpected(*error);
  spdlog::info("stopped by a signal");
  return {};
}

Result<> AdoptDirectory(const ServerSelection& selection) {
  ASSIGN_OR_RETURN(const SelectedServer server, LoadSelectedServer(selection));
  const auto no_replica = MakeError(ENOENT, "{} holds no replica", server.directory.string());
  if (!exists(server.directory) || is_empty(server.directory)) return no_replica;

  StoreOptions options = server.config.store;
  options.adopts_copy = true;
  options.scrub_bytes_per_second = 0;
  const StoreCallbacks callbacks{.handle_lost_blob = [](std::string_view) {},
                                 .handle_failure = [](const Error&) {}};
  EventLoop loop;
  PosixDisk disk(loop, server.directory);
  ASSIGN_OR_RETURN(const auto store, loop.RunUntilComplete(OpenStore(loop, disk, options, callbacks)));
  if (store->GetRowCount(Table::kMetadata) == 0) return no_replica;
  fmt::print("Adopted {} as server {}.\n", server.directory.string(), selection.server_index);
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

  CLI::App& adopt = *server.add_subcommand("adopt", "Declare a moved or copied directory the original");
  adopt.footer(
      "Only for a directory that was copied after its server stopped for the last time. Adopting an older\n"
      "copy can lose acknowledged writes; start a server on it without this command and it is rebuilt.");
  AddServerSelectionOptions(adopt, arguments->selection);
  SetAction(adopt, [arguments] { return AdoptDirectory(arguments->selection); });

  for (CLI::App* subcommand : server.get_subcommands({})) {
    if (subcommand != &run_options) run_options.excludes(subcommand);
  }
}

const CommandRegistration kRegistration(AddServerCommand);

}  // namespace
}  // namespace mendfs
