#include "tools/cli/server/local_cluster.h"

#include <sys/statvfs.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <future>
#include <thread>

#include "tools/admin/heal_summary.h"
#include "tools/cli/command_client.h"
#include "tools/cli/host.h"
#include "tools/cli/server/cluster_creation.h"
#include "tools/cli/server/server_addition.h"
#include "tools/cli/server/server_directory.h"

namespace mendfs {
namespace {

using std::chrono::steady_clock;

constexpr Duration kPollInterval = 10ms;
constexpr size_t kParallelFormatCount = 24;

std::filesystem::path GetRelativeServerDirectory(size_t server_index) {
  return std::filesystem::path("servers") / std::to_string(server_index);
}

Result<> FormatServers(const std::filesystem::path& config_path, size_t first_index, size_t end_index) {
  RETURN_IF_ERROR(PrepareServerDirectory(config_path.parent_path() / GetRelativeServerDirectory(0)));
  const PrivateUmask private_umask;
  for (size_t first = first_index; first < end_index; first += kParallelFormatCount) {
    std::vector<std::future<Result<>>> results;
    for (size_t index = first; index < std::min(end_index, first + kParallelFormatCount); ++index) {
      results.push_back(std::async(std::launch::async, FormatServer, ServerSelection{config_path, index}));
    }
    for (std::future<Result<>>& result : results) RETURN_IF_ERROR(result.get());
  }
  return {};
}

tl::unexpected<Error> MakeExitError(const ManagedProcess& process) {
  return MakeError(ESRCH, "{} exited; {}", process.GetName(), process.DescribeLog());
}

}  // namespace

struct LocalCluster::Service {
  ManagedProcess process;
  std::function<Result<>(const ManagedProcess&)> start;
  std::function<bool()> is_ready;
  bool was_started = false;
};

Result<> LocalCluster::Create(const std::filesystem::path& directory, size_t set_count, size_t spare_count,
                              Duration replace_after) {
  if (exists(directory / "servers")) {
    return MakeError(EEXIST,
                     "{} has server directories but no cluster.toml; restore it or delete the directory",
                     directory.string());
  }
  ASSIGN_OR_RETURN(const auto addresses, AllocateLoopbackAddresses(set_count * kReplicaCount + spare_count));
  // Nobody is on the path between loopback addresses.
  Config config{.encryption = false, .replace_after = replace_after};
  config.cluster_map.set_addresses.resize(set_count);
  config.cluster_map.spare_addresses.resize(spare_count);
  for (size_t index = 0; index < addresses.size(); ++index) {
    config.cluster_map.SetServerAddress(index, addresses[index]);
    config.servers.push_back({.directory = GetRelativeServerDirectory(index)});
  }
  const std::filesystem::path incomplete_path = directory / "cluster.toml.new";
  RETURN_IF_ERROR(CreateClusterConfig(config, incomplete_path));
  RETURN_IF_ERROR(FormatServers(incomplete_path, 0, addresses.size()));
  ASSIGN_OR_RETURN(config, LoadConfig(incomplete_path));
  RETURN_IF_ERROR(SaveConfig(config, GetConfigPath(directory), RenameMode::kNoReplace));
  std::filesystem::remove(incomplete_path);
  return {};
}

Result<LocalCluster> LocalCluster::Open(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(Config config, LoadConfig(GetConfigPath(directory)));
  if (std::ranges::any_of(std::span(config.servers).first(config.cluster_map.GetInitialMemberCount()),
                          &std::filesystem::path::empty, &ServerConfig::directory)) {
    return MakeError(EINVAL, "{} was not created by `mendfs cluster up`", directory.string());
  }
  return LocalCluster(canonical(directory), std::move(config));
}

std::filesystem::path LocalCluster::GetMountPoint(size_t mount_index) const {
  return weakly_canonical(directory_ / "mounts") / std::to_string(mount_index);
}

size_t LocalCluster::CountMountPoints() const {
  size_t count = 0;
  while (IsMountPoint(GetMountPoint(count)) || exists(GetMountPoint(count))) ++count;
  return count;
}

Result<> LocalCluster::Start(size_t mount_count, const std::string& mount_options, Duration timeout) const {
  const TimePoint deadline = steady_clock::now() + timeout;
  std::vector<Service> mounts;
  mounts.reserve(mount_count);
  for (size_t index = 0; index < mount_count; ++index) mounts.push_back(DescribeMount(index, mount_options));
  RETURN_IF_ERROR(StartServers(ListServerIndexes(), deadline));
  RETURN_IF_ERROR(WaitForVoters(deadline));
  return StartServices(std::move(mounts), deadline);
}

Result<> LocalCluster::StartServers(const std::vector<size_t>& server_indexes, TimePoint deadline) const {
  std::vector<Service> servers;
  servers.reserve(server_indexes.size());
  for (const size_t index : server_indexes) servers.push_back(DescribeServer(index));
  return StartServices(std::move(servers), deadline);
}

std::vector<size_t> LocalCluster::ListServerIndexes() const {
  std::vector<size_t> server_indexes;
  for (size_t index = 0; index < config_.servers.size(); ++index) {
    if (!config_.servers[index].directory.empty() && !config_.cluster_map.IsServerRemoved(index))
      server_indexes.push_back(index);
  }
  return server_indexes;
}

Result<size_t> LocalCluster::AddSet(Duration timeout) {
  const TimePoint deadline = steady_clock::now() + timeout;
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(GetConfigPath(directory_)));
  ASSIGN_OR_RETURN(const auto addresses, AllocateLoopbackAddresses(kReplicaCount));
  ServerAddition addition;
  for (const std::string& address : addresses) addition.servers.push_back({address});
  ASSIGN_OR_RETURN(const size_t first_index, AddServersToCluster(*client, addition));
  config_ = client->config;
  const std::vector<size_t> server_indexes{first_index, first_index + 1, first_index + 2};
  for (const size_t index : server_indexes)
    config_.servers[index].directory = directory_ / GetRelativeServerDirectory(index);
  // `cluster up` must not start a server before it is formatted.
  const std::filesystem::path incomplete_path = directory_ / "cluster.toml.new";
  RETURN_IF_ERROR(SaveConfig(config_, incomplete_path));
  RETURN_IF_ERROR(FormatServers(incomplete_path, first_index, first_index + kReplicaCount));
  RETURN_IF_ERROR(SaveConfig(config_, GetConfigPath(directory_)));
  std::filesystem::remove(incomplete_path);
  RETURN_IF_ERROR(StartServers(server_indexes, deadline));
  const ClusterMap& map = client->session.cluster.map;
  const size_t set_index = map.FindInitialMemberIndex(first_index).value_or(0) / kReplicaCount;
  while (map.GetLayout().GetSetState(set_index) == SetState::kJoining) {
    if (steady_clock::now() > deadline) {
      return MakeError(ETIMEDOUT, "set {} has no target slots yet; {}", set_index,
                       GetServerProcess(first_index).DescribeLog());
    }
    std::this_thread::sleep_for(kPollInterval);
    std::ignore = client->loop.RunUntilComplete(RefreshLayout(client->session));
  }
  return set_index;
}

Result<> LocalCluster::Stop() const {
  std::vector<ManagedProcess> mounts;
  std::vector<ManagedProcess> servers;
  const size_t mount_count = CountMountPoints();
  mounts.reserve(mount_count);
  for (size_t index = 0; index < mount_count; ++index) mounts.push_back(GetMountProcess(index));
  for (size_t index = 0; index < config_.servers.size(); ++index) {
    // A mount finishes its background work before it exits, for which it needs the servers.
    std::ignore = servers.emplace_back(GetServerProcess(index)).SendSignal(SIGCONT);
  }
  RETURN_IF_ERROR(StopProcesses(mounts, SIGTERM));
  RETURN_IF_ERROR(StopProcesses(servers, SIGTERM));
  for (size_t index = 0; index < mount_count; ++index) RETURN_IF_ERROR(DetachMount(GetMountPoint(index)));
  return {};
}

ManagedProcess LocalCluster::GetServerProcess(size_t server_index) const {
  return {directory_, fmt::format("server-{}", server_index)};
}

Result<> LocalCluster::StartServer(size_t server_index, Duration timeout) const {
  return StartServices({DescribeServer(server_index)}, steady_clock::now() + timeout);
}

Result<> LocalCluster::WipeServer(size_t server_index) const {
  if (GetServerProcess(server_index).FindProcessId()) {
    return MakeError(EBUSY, "server {} is running; stop it with `mendfs cluster kill`", server_index);
  }
  const std::filesystem::path& directory = config_.servers[server_index].directory;
  if (weakly_canonical(directory) !=
      weakly_canonical(directory_ / GetRelativeServerDirectory(server_index))) {
    return MakeError(EINVAL, "the directory {} of server {} was not created by `mendfs cluster up`",
                     directory.string(), server_index);
  }
  return WipeServerDirectory(directory);
}

// A process that was running, or still exiting after SIGKILL, is started when it disappears.
Result<> LocalCluster::StartServices(std::vector<Service> services, TimePoint deadline) {
  while (true) {
    for (Service& service : services) {
      const Result<> resumed = service.process.SendSignal(SIGCONT);
      if (!HasErrorCode(resumed, ESRCH)) continue;
      if (std::exchange(service.was_started, true)) return MakeExitError(service.process);
      RETURN_IF_ERROR(service.start(service.process));
    }
    std::erase_if(services, [](const Service& service) { return service.is_ready(); });
    if (services.empty()) return {};
    if (steady_clock::now() > deadline) {
      const ManagedProcess& process = services.front().process;
      return MakeError(ETIMEDOUT, "{} is not ready; {}", process.GetName(), process.DescribeLog());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

ManagedProcess LocalCluster::GetMountProcess(size_t mount_index) const {
  return {directory_, fmt::format("mount-{}", mount_index)};
}

LocalCluster::Service LocalCluster::DescribeServer(size_t server_index) const {
  const auto start = [this, server_index](const ManagedProcess& process) -> Result<> {
    if (const std::string& address = config_.GetServerAddress(server_index); IsListening(address)) {
      return MakeError(EADDRINUSE, "another process listens on {}, the address of {}", address,
                       process.GetName());
    }
    return process.Start(
        {"server", "--config", GetConfigPath(directory_), "--index", std::to_string(server_index)});
  };
  return {GetServerProcess(server_index), start,
          [this, server_index] { return IsListening(config_.GetServerAddress(server_index)); }};
}

LocalCluster::Service LocalCluster::DescribeMount(size_t mount_index, const std::string& options) const {
  const std::filesystem::path mount_point = GetMountPoint(mount_index);
  const auto start = [this, mount_point, options](const ManagedProcess& process) -> Result<> {
    RETURN_IF_ERROR(DetachMount(mount_point));
    create_directories(mount_point);
    return process.Start(
        {"mount", "--foreground", "--config", GetConfigPath(directory_), "-o", options, mount_point});
  };
  const auto is_ready = [mount_point] {
    struct statvfs statistics{};
    return IsMountPoint(mount_point) && statvfs(mount_point.c_str(), &statistics) == 0;
  };
  return {GetMountProcess(mount_index), start, is_ready};
}

Result<> LocalCluster::WaitForVoters(TimePoint deadline) const {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(GetConfigPath(directory_)));
  while (true) {
    ASSIGN_OR_RETURN(const HealSummary summary, client->FetchSummary());
    if (summary.AreAllVoting()) return {};
    for (const size_t index : ListServerIndexes()) {
      if (const ManagedProcess process = GetServerProcess(index); !process.FindProcessId()) {
        return MakeExitError(process);
      }
    }
    if (steady_clock::now() > deadline) return MakeError(ETIMEDOUT, "{}", summary.DescribeFirstProblem());
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace mendfs
