#include "simulation/membership_check.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "tools/admin/server_statuses.h"

namespace mendfs {

void MembershipObserver::ObserveRequest(const Buffer& message) {
  const Result<RequestEnvelope> envelope = DecodeRequest(message);
  const auto* hello = envelope ? std::get_if<HelloRequest>(&envelope->request) : nullptr;
  if (hello == nullptr) return;
  const Membership& membership = hello->header.membership;
  const size_t set_index = hello->header.member_index / kReplicaCount;
  if (memberships_.try_emplace({set_index, membership.epoch}, membership).first->second != membership)
    verdict_ = MakeError(EUCLEAN, "epoch {} of set {} has two memberships", membership.epoch, set_index);
}

Task<> WaitUntilSparesAreFree(SimulatedCluster& cluster, Session& session) {
  const auto is_free = [](const ServerReport& spare) {
    return spare.status && spare.status->state == ReplicaState::kSpare;
  };
  const auto reports_unshared_change = [](const Incident& incident) {
    return incident.cause.starts_with("has changes that set");
  };
  while (true) {
    const std::vector<ServerReport> spares = (co_await GetClusterReports(session)).spares;
    if (std::ranges::all_of(spares, is_free)) co_return;
    for (const ServerReport& spare : spares) {
      if (!spare.status || std::ranges::none_of(spare.status->incidents, reports_unshared_change)) continue;
      CountBranch("operator empties a skipped store");
      SimulatedServer& server = cluster.servers[spare.server_index];
      server.Crash(CrashType::kProcess);
      server.disk.Wipe();
      server.Start();
    }
    co_await session.scheduler.Sleep(session.cluster.timing.survey_interval);
  }
}

}  // namespace mendfs
