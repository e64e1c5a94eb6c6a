#include "simulation/membership_check.h"

#include <algorithm>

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

Task<> WaitUntilSparesAreFree(Session& session) {
  const auto is_free = [](const ServerReport& spare) {
    return spare.status && spare.status->state == ReplicaState::kSpare;
  };
  while (!std::ranges::all_of((co_await GetClusterReports(session)).spares, is_free))
    co_await session.scheduler.Sleep(session.cluster.timing.survey_interval);
}

}  // namespace mendfs
