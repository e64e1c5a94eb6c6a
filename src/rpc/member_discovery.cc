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
  const ClusterClient& cluster = set_.GetCluster();
  if (!cluster.map.spare_addresses.empty() && search_.IsEmpty() &&
      cluster.scheduler.GetTime() >= next_search_time_)
    search_.Spawn(SearchServers());
}

Task<> MemberDiscovery::SearchServers() {
  ClusterClient& cluster = set_.GetCluster();
  const Duration max_pause = kMaxPauseFactor * cluster.timing.round_timeout;
  if (next_search_time_ < cluster.scheduler.GetTime() - max_pause) pause_ = Duration::zero();
  const Epoch epoch = set_.GetMembership().epoch;
  TaskGroup calls(cluster.scheduler);
  // The spares have the highest indexes, and are the most likely members.
  for (size_t count = cluster.map.GetServerCount(); count > 0 && set_.GetMembership().epoch == epoch;
       --count) {
    calls.Spawn(AskServer(count - 1));
    co_await calls.WaitUntilBelow(kMaxConcurrentCalls);
  }
  co_await calls.WaitForAll();
  pause_ = std::clamp(2 * pause_, cluster.timing.round_timeout / 4, max_pause);
  next_search_time_ = cluster.scheduler.GetTime() + pause_;
}

Task<> MemberDiscovery::AskServer(size_t server_index) {
  ClusterClient& cluster = set_.GetCluster();
  ServerConnection server(cluster, server_index, cluster.map.GetServerAddress(server_index));
  const Result<ServerStatus> status = co_await server.Call(StatusRequest{}, cluster.timing.round_timeout);
  if (!status || status->GetSetIndex() != set_index_ ||
      status->membership.epoch <= set_.GetMembership().epoch)
    co_return;
  CountBranch("members found by a search");
  set_.MergeMembership(status->membership);
}

}  // namespace mendfs
