#include "tools/admin/upgrade.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "rpc/retry.h"
#include "rpc/server_connection.h"

namespace mendfs {
namespace {

// By host name and process id.
// The first processes of two containers can have one host name and process id.
using ProcessKey = std::tuple<std::string, uint32_t, std::string, FeatureLevel>;
using ProcessMap = std::map<ProcessKey, ProgramInfo>;

ProcessKey MakeProcessKey(const ProgramInfo& program) {
  return {program.host_name, program.process_id, program.release, program.max_feature_level};
}

Task<> CollectOlderPrograms(Session& session, const ServerReport& server, UpgradeStatus& status,
                            ProcessMap& processes) {
  ServerConnection connection(session.cluster, server.server_index, server.address);
  Result<ProgramList> list = co_await connection.Call(status.target, session.cluster.timing.quorum_timeout);
  if (!list) {
    status.unknown_servers.push_back({server.address, tl::unexpected(list.error()), server.server_index});
    co_return;
  }
  for (const ProgramInfo& program : list->programs) processes.try_emplace(MakeProcessKey(program), program);
}

bool IsVotingServer(const ServerReport& server) {
  return server.status && server.status->state == ReplicaState::kVoting;
}

void AssessSets(std::span<const ServerReport> members, UpgradeStatus& status) {
  const FeatureLevel level = status.target.max_feature_level;
  status.is_finalized = true;
  for (size_t set_index = 0; set_index < members.size() / kReplicaCount; ++set_index) {
    if (members[set_index * kReplicaCount].set_state == SetState::kRemoved) continue;
    size_t ready_count = 0;
    size_t finalized_count = 0;
    for (const ServerReport& member : members.subspan(set_index * kReplicaCount, kReplicaCount)) {
      if (!IsVotingServer(member)) continue;
      ready_count += member.status->program.max_feature_level >= level ? 1 : 0;
      finalized_count += member.status->feature_levels.usable >= level ? 1 : 0;
    }
    if (ready_count < kQuorumSize) status.unready_set_indexes.push_back(set_index);
    status.is_finalized &= finalized_count >= kQuorumSize;
  }
}

// The votes share an epoch, so any later member learns the levels from the peers that it copies.
Task<Result<>> StoreLevelsInSet(ClusterClient& cluster, size_t set_index, FeatureLevels levels) {
  Retry retry(cluster);
  do {
    Call call(cluster.GetSet(set_index), StoreFeatureLevelsRequest{});
    const auto has_stored = [&](const std::optional<FeatureLevels>& reply) {
      return reply && reply->required >= levels.required && reply->usable >= levels.usable;
    };
    // It also waits for a third member that is responsive.
    co_await call.Gather({.initial_count = kReplicaCount},
                         [&] { return call.CountStatus(Status::kOk) == kReplicaCount; });
    if (std::cmp_greater_equal(std::ranges::count_if(call.replies, has_stored), kQuorumSize)) co_return {};
  } while (co_await retry.BackOff());
  co_return MakeError(EROFS,
                      "set {} has not stored feature level {}; run the command again once it has a quorum",
                      set_index, levels.required);
}

Task<Result<>> StoreLevelsInAllSets(ClusterClient& cluster, FeatureLevels levels) {
  cluster.network.LearnFeatureLevels(levels);
  TaskGroup calls(cluster.scheduler);
  for (const size_t index : cluster.map.ListRemainingSetIndexes())
    calls.Spawn(StoreLevelsInSet(cluster, index, levels));
  co_return co_await calls.Join();
}

Result<> CheckFinalization(const UpgradeStatus& status, const ProgramInfo& program, bool is_forced) {
  const FeatureLevel level = status.target.max_feature_level;
  if (program.max_feature_level < level) {
    return MakeError(EPROTO,
                     "this program (mendfs {}) lacks feature level {}; run the command with mendfs {}",
                     program.release, level, status.target.release);
  }
  if (!status.unready_set_indexes.empty()) {
    return MakeError(
        EBUSY, "each set needs two voting servers that support feature level {}; these sets lack them: {}",
        level, fmt::join(status.unready_set_indexes, ", "));
  }
  const auto lacks_level = [&](const ProgramInfo& other) { return other.max_feature_level < level; };
  const size_t count =
      status.unknown_servers.size() + std::ranges::count_if(status.older_clients, lacks_level) +
      std::ranges::count_if(status.older_servers, lacks_level,
                            [](const ServerReport& server) { return server.status->program; });
  if (count == 0 || is_forced) return {};
  return MakeError(
      EBUSY,
      "{} of the programs may not support feature level {}; upgrade them, or lock them out with --force",
      count, level);
}

}  // namespace

Task<UpgradeStatus> FetchUpgradeStatus(Session& session) {
  const ClusterReports reports = co_await GetClusterReports(session);
  std::vector<ServerReport> servers = reports.members;
  std::erase_if(servers, [](const ServerReport& member) { return member.set_state == SetState::kRemoved; });
  servers.insert(servers.end(), reports.spares.begin(), reports.spares.end());
  const ProgramInfo& own_program = session.cluster.network.program;
  UpgradeStatus status{.target = {own_program.release, own_program.max_feature_level},
                       .levels = session.cluster.network.feature_levels.Get(),
                       .server_count = servers.size()};
  for (const ServerReport& server : servers) {
    if (!server.status) continue;
    const ProgramInfo& program = server.status->program;
    status.target.max_feature_level = std::max(status.target.max_feature_level, program.max_feature_level);
    if (strverscmp(program.release.c_str(), status.target.release.c_str()) > 0)
      status.target.release = program.release;
  }
  AssessSets(reports.members, status);

  ProcessMap processes;
  TaskGroup calls(session.scheduler);
  for (const ServerReport& server : servers) {
    if (!server.status) {
      status.unknown_servers.push_back(server);
    } else if (status.target.Matches(server.status->program)) {
      status.older_servers.push_back(server);
    }
    if (IsVotingServer(server)) calls.Spawn(CollectOlderPrograms(session, server, status, processes));
  }
  co_await calls.WaitForAll();
  processes.erase(MakeProcessKey(own_program));
  for (const ServerReport& server : status.older_servers)
    processes.erase(MakeProcessKey(server.status->program));
  for (auto& [key, program] : processes) status.older_clients.push_back(std::move(program));
  std::ranges::sort(status.unknown_servers, {}, &ServerReport::server_index);
  co_return status;
}

Task<Result<>> FinalizeUpgrade(Session& session, const UpgradeStatus& status, bool is_forced) {
  CO_RETURN_IF_ERROR(CheckFinalization(status, session.cluster.network.program, is_forced));
  const FeatureLevel level = status.target.max_feature_level;
  if (IsEnabled(SafetyRule::kFinalizationHasTwoPhases))
    CO_RETURN_IF_ERROR(co_await StoreLevelsInAllSets(session.cluster, {.required = level}));
  CO_RETURN_IF_ERROR(co_await StoreLevelsInAllSets(session.cluster, {level, level}));
  // The headers of these requests tell the spares, which would otherwise learn it with their next survey.
  co_await GetClusterReports(session);
  co_return {};
}

}  // namespace mendfs
