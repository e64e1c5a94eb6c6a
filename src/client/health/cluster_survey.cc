#include "client/health/cluster_survey.h"

#include <algorithm>

#include "base/task_group.h"
#include "cluster/layout.h"

namespace mendfs {

Task<> ClusterSurvey::Refresh() { return AskServers(std::nullopt); }

Task<> ClusterSurvey::RefreshForServer(size_t server_index) {
  const std::optional<size_t> member_index = FindMemberIndex(server_index);
  if (!member_index || cluster_.map.HasSpares()) co_return co_await Refresh();
  co_await AskServers(*member_index / kReplicaCount);
}

std::set<ClusterSurvey::ServerAddress> ClusterSurvey::ListAddresses(std::optional<size_t> set_index) const {
  const ClusterMap& map = cluster_.map;
  std::set<ServerAddress> addresses;
  for (size_t index = 0; index < GetMemberCount(); ++index) {
    if (set_index.value_or(index / kReplicaCount) == index / kReplicaCount &&
        !map.IsSetRemoved(index / kReplicaCount))
      addresses.emplace(GetMember(index).server_index, GetMember(index).GetAddress(map));
  }
  for (size_t index = 0; !set_index && index < map.GetServerCount(); ++index) {
    const auto next = addresses.lower_bound({index, ""});
    if ((next == addresses.end() || next->first != index) && !map.IsServerRemoved(index))
      addresses.emplace(index, map.GetServerAddress(index));
  }
  return addresses;
}

Task<> ClusterSurvey::AskServers(std::optional<size_t> set_index) {
  for (auto& [index, server] : servers_) server.was_asked = false;
  TaskGroup calls(cluster_.scheduler);
  // The replies may name further servers, or new addresses.
  for (bool has_asked = true; std::exchange(has_asked, false);) {
    for (const auto& [index, address] : ListAddresses(set_index)) {
      Server& server = servers_[{index, address}];
      if (!server.connection) server.connection.emplace(cluster_, index, address);
      if (std::exchange(server.was_asked, true)) continue;
      has_asked = true;
      calls.Spawn(AskServer(server));
    }
    co_await calls.WaitForAll();
  }
  std::erase_if(servers_, [](const auto& entry) { return !entry.second.was_asked; });
}

Task<> ClusterSurvey::AskServer(Server& server) {
  MENDFS_CHECK(server.connection);
  const TimePoint start_time = cluster_.scheduler.GetTime();
  Result<ServerStatus> status =
      co_await server.connection->Call(StatusRequest{}, cluster_.timing.round_timeout);
  server.round_trip = cluster_.scheduler.GetTime() - start_time;
  server.status.reset();
  if (!status) co_return;
  if (const std::optional<size_t> set_index = status->GetSetIndex();
      set_index && *set_index < cluster_.GetSetCount())
    cluster_.GetSet(*set_index).MergeStatus(*status);
  server.status = std::move(*status);
}

bool ClusterSurvey::IsSetInService(size_t set_index) const {
  return !cluster_.map.IsSetRemoved(set_index) &&
         (cluster_.map.GetLayout().GetSetState(set_index) != SetState::kJoining ||
          CountVoters(set_index) > 0);
}

std::vector<size_t> ClusterSurvey::ListSetsInService() const {
  std::vector<size_t> set_indexes = cluster_.map.ListRemainingSetIndexes();
  std::erase_if(set_indexes, [this](size_t set_index) { return !IsSetInService(set_index); });
  return set_indexes;
}

const Membership& ClusterSurvey::GetMembership(size_t set_index) const {
  return cluster_.GetSet(set_index).GetMembership();
}

const Member& ClusterSurvey::GetMember(size_t member_index) const {
  return GetMembership(member_index / kReplicaCount).members[member_index % kReplicaCount];
}

std::optional<size_t> ClusterSurvey::FindMemberIndex(size_t server_index) const {
  std::optional<size_t> member_index;
  for (size_t index = 0; index < GetMemberCount(); ++index) {
    if (cluster_.map.IsSetRemoved(index / kReplicaCount)) continue;
    // The initial membership is only assumed for a set of which no server has answered.
    if (GetMember(index).server_index == server_index && (!member_index || HasSources(index)))
      member_index = index;
  }
  return member_index;
}

const ServerStatus* ClusterSurvey::FindServerStatus(const Member& member) const {
  const auto server = servers_.find({member.server_index, member.GetAddress(cluster_.map)});
  if (server == servers_.end()) return nullptr;
  const std::optional<ServerStatus>& status = server->second.status;
  return status ? &*status : nullptr;
}

const ServerStatus* ClusterSurvey::FindMemberStatus(size_t member_index) const {
  const Member& member = GetMember(member_index);
  const ServerStatus* status = FindServerStatus(member);
  return status != nullptr && status->member_index == member_index && status->member_id == member.id
             ? status
             : nullptr;
}

Duration ClusterSurvey::GetResponseDelay(size_t member_index) const {
  const Member& member = GetMember(member_index);
  const auto server = servers_.find({member.server_index, member.GetAddress(cluster_.map)});
  if (server == servers_.end()) return {};
  const std::optional<ServerStatus>& status = server->second.status;
  return server->second.round_trip + Duration(status ? status->response_delay_nanoseconds : 0);
}

bool ClusterSurvey::IsVoting(size_t member_index) const {
  const ServerStatus* status = FindMemberStatus(member_index);
  return status != nullptr && status->state == ReplicaState::kVoting &&
         status->membership.HasSameEpoch(GetMembership(member_index / kReplicaCount));
}

size_t ClusterSurvey::CountVoters(size_t set_index) const {
  size_t count = 0;
  for (size_t index = 0; index < kReplicaCount; ++index)
    count += IsVoting(set_index * kReplicaCount + index) ? 1 : 0;
  return count;
}

bool ClusterSurvey::HasSources(size_t member_index) const {
  const auto [next_index, previous_index] = GetPeerServerIndexes(member_index);
  return IsVoting(previous_index) &&
         (IsVoting(next_index) || FindMemberStatus(previous_index)->is_sole_survivor);
}

bool ClusterSurvey::IsSetComplete(size_t set_index) const {
  for (size_t index = set_index * kReplicaCount; index < (set_index + 1) * kReplicaCount; ++index) {
    if (!IsVoting(index) || FindMemberStatus(index)->missing_blob_age_nanoseconds.value_or(INT64_MAX) >
                                cluster_.timing.max_backlog_age.count())
      return false;
  }
  return true;
}

}  // namespace mendfs
