// The cluster configuration file and its key files. docs/configuration.md describes the format.
#pragma once

#include <cstddef>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/network.h"
#include "base/result.h"
#include "cluster/cluster_map.h"
#include "cluster/timing.h"
#include "config/store_options.h"
#include "runtime/network_options.h"

namespace mendfs {

inline constexpr uint32_t kMaxReplaceAfterSeconds = 1'000'000'000;

struct ServerConfig {
  std::string failure_domain;       // Optional.
  std::filesystem::path directory;  // Optional.
};

// LoadConfig makes every path absolute. In the file, a relative path starts at the file's directory.
struct Config {
  ClusterMap cluster_map;
  // The level with which the cluster was created. `format server` stores it, so it finalizes no upgrade.
  FeatureLevel initial_feature_level = 0;
  // By server index. REQUIRES: an element for each server of `cluster_map`.
  std::vector<ServerConfig> servers;
  std::filesystem::path client_key_file = "client.key";
  std::filesystem::path admin_key_file = "admin.key";
  // Optional. Servers accept these keys too, and nothing connects with them.
  std::filesystem::path second_client_key_file;
  std::filesystem::path second_admin_key_file;
  // Keeps all traffic in TLS. That triples the CPU time of a 1 MiB message, but without it whoever is on the
  // network path can change the traffic. See journal/transport-encryption.md.
  bool encryption = true;
  // Whether event loops poll briefly before they sleep. See runtime/poll_policy.h.
  bool server_polling = true;
  bool mount_polling = true;
  Duration replace_after = Timing().replace_after;  // The file holds whole seconds.
  // The file holds memory_bytes, capacity_bytes, scrub_bytes_per_second and trusts_disk_flushes.
  StoreOptions store;
  // The paths that the file has in absolute form.
  std::set<std::filesystem::path> absolute_paths;

  const std::string& GetServerAddress(size_t server_index) const {
    return cluster_map.GetServerAddress(server_index);
  }

  // Reads the client key, and for Role::kAdmin (servers and administrative commands) the admin key too.
  // $MENDFS_CLIENT_KEY_FILE overrides client_key_file.
  Result<NetworkOptions> MakeNetworkOptions(Role role) const;
  // The same for a server, which also reads the second keys.
  Result<NetworkOptions> MakeServerNetworkOptions() const;
};

// An error names the file, the line and the cause. Does not read the key files.
Result<Config> LoadConfig(const std::filesystem::path& path);

// Adds the sets, servers and removals of a layout that `config` lacks.
Result<> ApplyLayout(Config& config, std::string_view encoded_layout);

// Fails if LoadConfig would refuse the file of `config`.
Result<> CheckConfig(const Config& config);

// Validates `config` as LoadConfig would, then replaces `path` atomically and durably. Every path but the
// absolute_paths is written as a relative one, so that the directory can be moved.
Result<> SaveConfig(const Config& config, const std::filesystem::path& path,
                    RenameMode mode = RenameMode::kReplace);

// Creates the missing key files of a loaded `config`, with mode 0600. Never replaces a key, and fails if an
// existing one would be refused.
Result<> GenerateKeys(const Config& config);

// Returns a new random cluster id.
std::string GenerateClusterId();

}  // namespace mendfs
