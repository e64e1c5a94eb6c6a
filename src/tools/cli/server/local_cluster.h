// A cluster whose servers and mounts all run on the local host, below one directory.
#pragma once

#include <cstddef>
#include <filesystem>
#include <vector>

#include "base/scheduler.h"
#include "config/config.h"
#include "tools/cli/server/managed_process.h"

namespace mendfs {

class LocalCluster {
 public:
  static std::filesystem::path GetConfigPath(const std::filesystem::path& directory) {
    return directory / "cluster.toml";
  }
  // Formats a new cluster. The configuration file appears last.
  static Result<> Create(const std::filesystem::path& directory, size_t set_count, size_t spare_count,
                         Duration replace_after);
  static Result<LocalCluster> Open(const std::filesystem::path& directory);

  const Config& GetConfig() const { return config_; }
  std::filesystem::path GetMountPoint(size_t mount_index) const;
  // The number of mount points that exist, mounted or not.
  size_t CountMountPoints() const;

  // Starts or resumes what is not running. Returns once every member votes and every mount answers.
  Result<> Start(size_t mount_count, const std::string& mount_options, Duration timeout) const;
  Result<> Stop() const;
  // Adds a set of three new servers to the running cluster. Returns its index once it has its target slots.
  Result<size_t> AddSet(Duration timeout);
  // Omits the removed servers, and those that `set add` or `spare add` has added without a directory.
  std::vector<size_t> ListServerIndexes() const;

  // REQUIRES for these: `server_index` is in range.
  ManagedProcess GetServerProcess(size_t server_index) const;
  // Returns once the server listens.
  Result<> StartServer(size_t server_index, Duration timeout) const;
  Result<> WipeServer(size_t server_index) const;

 private:
  struct Service;

  LocalCluster(std::filesystem::path directory, Config config)
      : directory_(std::move(directory)), config_(std::move(config)) {}

  static Result<> StartServices(std::vector<Service> services, TimePoint deadline);
  ManagedProcess GetMountProcess(size_t mount_index) const;
  Service DescribeServer(size_t server_index) const;
  Service DescribeMount(size_t mount_index, const std::string& options) const;
  Result<> WaitForVoters(TimePoint deadline) const;
  Result<> StartServers(const std::vector<size_t>& server_indexes, TimePoint deadline) const;

  std::filesystem::path directory_;  // Canonical.
  Config config_;
};

}  // namespace mendfs
