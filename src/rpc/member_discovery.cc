#include "rpc/member_discovery.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/cluster_client.h"
#include "rpc/server_connection.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentCalls = 32;
// In round timeouts. Every client of a set that is down searches, so the pause grows.
constexpr int kMaxPauseFactor = 16;

}  // namespace

void MemberDiscovery::StartSearch() {
  ClusterClient& cluster = set_.GetCluster();
  if (cluster.map.spare_addresses.empty() || cluster.scheduler.GetTime() < next_search_time_) return;
  // The replies of one search serve all sets.
  for (size_t index = 0; index < cluster.GetSetCount(); ++index) {
    if (ReplicaSet* set = cluster.FindSet(index); set != nullptr && !set->GetDiscovery().search_.IsEmpty())
      return;
  }
  search_.Spawn(SearchServers());
}

Task<> MemberDiscovery::SearchServers() {
  ClusterClient& cluster = set_.GetCluster();
  const TimePoint start_time = cluster.scheduler.GetTime();
  const Duration max_pause = kMaxPauseFactor * cluster.timing.round_timeout;
  if (next_search_time_ < start_time - max_pause) pause_ = Duration::zero();
  // A set seldom consists only of other sets' former members. They are asked late, but before calls fail.
  const TimePoint full_search_time =
      std::min(set_.GetQuorumLossTime(), start_time) + cluster.timing.quorum_timeout / 2;
  const bool asks_all = start_time >= full_search_time;
  const size_t first_index = asks_all ? 0 : cluster.map.GetMemberCount();
  const Epoch epoch = set_.GetMembership().epoch;
  TaskGroup calls(cluster.scheduler);
  for (size_t count = cluster.map.GetServerCount();
       count > first_index && set_.GetMembership().epoch == epoch; --count) {
    calls.Spawn(AskServer(count - 1));
    co_await calls.WaitUntilBelow(kMaxConcurrentCalls);
  }
  co_await calls.WaitForAll();
  pause_ = std::clamp(2 * pause_, cluster.timing.round_timeout / 4, max_pause);
  next_search_time_ =
      std::min(cluster.scheduler.GetTime() + pause_, asks_all ? kNoDeadline : full_search_time);
}

Task<> MemberDiscovery::AskServer(size_t server_index) {
  ClusterClient& cluster = set_.GetCluster();
  ServerConnection server(cluster, server_index, cluster.map.GetServerAddress(server_index));
  const Result<ServerStatus> status = co_await server.Call(StatusRequest{}, cluster.timing.round_timeout);
  const std::optional<size_t> set_index = status ? status->GetSetIndex() : std::nullopt;
  ReplicaSet* set = set_index ? cluster.FindSet(*set_index) : nullptr;
  if (set == nullptr || status->membership.epoch <= set->GetMembership().epoch) co_return;
  if (set_index == set_index_) CountBranch("members found by a search");
  set->MergeMembership(status->membership);
}

}  // namespace mendfs
