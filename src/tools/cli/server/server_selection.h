// The options that select one server of a cluster, for the commands that open its directory.
#pragma once

#include <cstddef>
#include <filesystem>

#include "config/config.h"
#include "server/node/node.h"
#include "tools/cli/command.h"

namespace mendfs {

struct ServerSelection {
  std::filesystem::path config_path;
  size_t server_index = 0;
  std::filesystem::path directory;  // Empty means the directory in the configuration.
};

struct SelectedServer {
  Config config;
  NodeOptions node_options;
  std::filesystem::path directory;
};

void AddServerSelectionOptions(CLI::App& command, ServerSelection& selection);

Result<SelectedServer> LoadSelectedServer(const ServerSelection& selection);

Result<> CheckServerIndex(const Config& config, size_t server_index);

}  // namespace mendfs
