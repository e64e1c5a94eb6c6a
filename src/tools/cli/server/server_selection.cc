#include "tools/cli/server/server_selection.h"

#include "config/failure_domains.h"

namespace mendfs {

void AddServerSelectionOptions(CLI::App& command, ServerSelection& selection) {
  AddConfigOption(command, selection.config_path);
  command.add_option("--index", selection.server_index, "The server's index; the spares follow the members")
      ->required();
  command.add_option("--directory", selection.directory, "The data directory; overrides the configuration")
      ->type_name("DIR");
}

Result<SelectedServer> LoadSelectedServer(const ServerSelection& selection) {
  ASSIGN_OR_RETURN(Config config, LoadConfig(selection.config_path));
  const size_t index = selection.server_index;
  if (const Result<> result = CheckServerIndex(config, index); !result) {
    return MakeError(
        EINVAL,
        "{} in {}; an added server needs the file that `mendfs set add` or `mendfs spare add` has written",
        result.error().message, selection.config_path.string());
  }
  std::filesystem::path directory =
      selection.directory.empty() ? config.servers[index].directory : selection.directory;
  if (directory.empty()) {
    return MakeError(EINVAL, "--directory is required, because {} sets no directory for server {}",
                     selection.config_path.string(), index);
  }
  NodeOptions node_options{.cluster_map = config.cluster_map,
                           .server_index = index,
                           .timing = {.replace_after = config.replace_after},
                           .store = config.store,
                           .failure_domain = NormalizeFailureDomain(GetFailureDomain(config, index))};
  return SelectedServer{std::move(config), std::move(node_options), std::move(directory)};
}

Result<> CheckServerIndex(const Config& config, size_t server_index) {
  if (server_index < config.servers.size()) return {};
  return MakeError(EINVAL, "server index {} is out of range: the cluster has servers 0 to {}", server_index,
                   config.servers.size() - 1);
}

}  // namespace mendfs
