#include "rpc/member_discovery.h"

#include <algorithm>
#include <ranges>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/cluster_client.h"
#include "rpc/map_refresher.h"
#include "rpc/server_connection.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentCalls = 32;
constexpr size_t kMapSourceSetCount = 2;
// In round timeouts. Every client of a set that is down searches, so the pause grows.
constexpr int kMaxPauseFactor = 16;

// Returns false if no other set is connected.
bool PingOtherSets(ClusterClient& cluster, size_t set_index) {
  size_t ping_count = 0;
  for (size_t step = 1; step < cluster.GetSetCount() && ping_count < kMapSourceSetCount; ++step) {
    ReplicaSet* set = cluster.FindSetInUse((set_index + step) % cluster.GetSetCount());
    for (size_t index = 0; set != nullptr && index < kReplicaCount; ++index) {
      Channel& channel = set->GetChannel(index);
      if (!channel.IsConnected() || !channel.IsResponsive()) continue;
      channel.SendPing();
      ++ping_count;
      break;
    }
  }
  return ping_count > 0;
}

}  // namespace

void MemberDiscovery::StartSearch() {
  ClusterClient& cluster = set_.GetCluster();
  const TimePoint now = cluster.scheduler.GetTime();
  // A configuration file names the removed sets, but not where their slots are.
  if (now < retry_time_ || (cluster.map.IsSetRemoved(set_index_) && !cluster.IsSetInUse(set_index_))) return;
  const bool is_retry = now < next_search_time_;
  // A member that answers reports the others.
  if (is_retry && !AreAllChannelsFailing()) return;
  // The replies of one search serve all sets.
  for (size_t index = 0; index < cluster.GetSetCount(); ++index) {
    ReplicaSet* set = cluster.FindSet(index);
    if (set != nullptr &&
        (!set->GetDiscovery().search_.IsEmpty() || (is_retry && now < set->GetDiscovery().retry_time_)))
      return;
  }
  search_.Spawn(SearchServers(is_retry));
}

bool MemberDiscovery::AreAllChannelsFailing() const {
  return std::ranges::all_of(std::views::iota(size_t{0}, kReplicaCount), [this](size_t index) {
    return set_.GetChannel(index).GetFailureTime().has_value();
  });
}

bool MemberDiscovery::HasOtherMemberIndex(size_t server_index) const {
  return std::ranges::any_of(std::views::iota(size_t{0}, kReplicaCount), [&](size_t index) {
    return set_.GetMembership().members[index].server_index == server_index &&
           set_.GetChannel(index).GetLastError().code == ESTALE;
  });
}

bool MemberDiscovery::IsMapSource(size_t member_index) const {
  const ClusterMap& map = set_.GetCluster().map;
  size_t source_count = 0;
  for (size_t distance = 1; distance < map.GetSetCount() && source_count < kMapSourceSetCount; ++distance) {
    const size_t set_index = (set_index_ + distance) % map.GetSetCount();
    if (map.IsSetRemoved(set_index)) continue;
    if (set_index == member_index / kReplicaCount) return true;
    ++source_count;
  }
  return false;
}

Task<> MemberDiscovery::SearchServers(bool is_retry) {
  ClusterClient& cluster = set_.GetCluster();
  const TimePoint start_time = cluster.scheduler.GetTime();
  const Duration min_pause = cluster.timing.round_timeout / 4;
  const Duration max_pause = kMaxPauseFactor * cluster.timing.round_timeout;
  if (next_search_time_ < start_time - max_pause) pause_ = Duration::zero();
  if (!is_retry) answered_indexes_.clear();
  // A set seldom consists only of other sets' former members. They are asked late, but before calls fail.
  const TimePoint full_search_time =
      std::min(set_.GetQuorumLossTime(), start_time) + cluster.timing.quorum_timeout / 2;
  const bool asks_all = start_time >= full_search_time;
  const Epoch epoch = set_.GetMembership().epoch;
  // The set may have been drained and switched off. The header of any other server's reply reveals that.
  cluster.GetMapRefresher().ExpediteFetch();
  const bool asks_map_sources = !asks_all && !PingOtherSets(cluster, set_index_);
  TaskGroup calls(cluster.scheduler);
  for (size_t count = cluster.map.GetServerCount(); count > 0 && set_.GetMembership().epoch == epoch;
       --count) {
    const size_t index = count - 1;
    const std::optional<size_t> member_index = cluster.map.FindInitialMemberIndex(index);
    const bool is_candidate = asks_all || !member_index || HasOtherMemberIndex(index) ||
                              (asks_map_sources && IsMapSource(*member_index));
    if (!is_candidate || cluster.map.IsServerRemoved(index) || answered_indexes_.contains(index)) continue;
    calls.Spawn(AskServer(index));
    co_await calls.WaitUntilBelow(kMaxConcurrentCalls);
  }
  co_await calls.WaitForAll();
  const TimePoint end_time = cluster.scheduler.GetTime();
  if (!is_retry) {
    pause_ = std::clamp(2 * pause_, min_pause, max_pause);
    next_search_time_ = std::min(end_time + pause_, asks_all ? kNoDeadline : full_search_time);
  }
  retry_time_ = std::min(end_time + min_pause, next_search_time_);
}

Task<> MemberDiscovery::AskServer(size_t server_index) {
  ClusterClient& cluster = set_.GetCluster();
  ServerConnection server(cluster, server_index, cluster.map.GetServerAddress(server_index));
  const Result<ServerStatus> status = co_await server.Call(StatusRequest{}, cluster.timing.round_timeout);
  if (status) answered_indexes_.insert(server_index);
  const std::optional<size_t> set_index = status ? status->GetSetIndex() : std::nullopt;
  ReplicaSet* set = set_index ? cluster.FindSet(*set_index) : nullptr;
  if (set == nullptr) co_return;
  if (set_index == set_index_ && status->membership.Supersedes(set->GetMembership()))
    CountBranch("members found by a search");
  set->MergeStatus(*status);
}

}  // namespace mendfs
