// The steps that create a cluster, shared by `format` and `cluster up`.
#pragma once

#include <filesystem>

#include "config/config.h"
#include "tools/cli/server/server_selection.h"

namespace mendfs {

// Gives `config` a new cluster id, and writes it and new keys into the directory of `config_path`.
Result<> CreateClusterConfig(Config config, const std::filesystem::path& config_path);

// Makes the server's directory a voting member of a new cluster. REQUIRES: a PrivateUmask exists.
Result<> FormatServer(const ServerSelection& selection);

}  // namespace mendfs
