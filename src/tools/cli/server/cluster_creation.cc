#include "tools/cli/server/cluster_creation.h"

#include "config/failure_domains.h"
#include "runtime/event_loop.h"
#include "server/disk/posix_disk.h"

namespace mendfs {

Result<> CreateClusterConfig(Config config, const std::filesystem::path& config_path) {
  config.cluster_map.cluster_id = GenerateClusterId();
  config.initial_feature_level = GetBuildInfo().max_feature_level;
  create_directories(absolute(config_path).parent_path());
  RETURN_IF_ERROR(SaveConfig(config, config_path, RenameMode::kNoReplace));
  Result<> result = LoadConfig(config_path).and_then(GenerateKeys);
  if (!result) std::filesystem::remove(config_path);
  return result;
}

Result<> FormatServer(const ServerSelection& selection) {
  ASSIGN_OR_RETURN(const SelectedServer server, LoadSelectedServer(selection));
  RETURN_IF_ERROR(CheckInitialDomain(server.config, selection.server_index, /*applies_defaults=*/true));
  const FeatureLevel level = server.config.initial_feature_level;
  if (const ProgramInfo program = GetBuildInfo(); level > program.max_feature_level) {
    return MakeError(
        EPROTO,
        "the cluster has initial_feature_level {}, and this program (mendfs {}) supports only level {}",
        level, program.release, program.max_feature_level);
  }
  EventLoop loop;
  PosixDisk disk(loop, server.directory);
  if (const Result<> result = loop.RunUntilComplete(FormatNode(loop, disk, server.node_options, level));
      !result) {
    return MakeError(result.error().code, "cannot format {}: {}", server.directory.string(),
                     result.error().message);
  }
  return {};
}

}  // namespace mendfs
