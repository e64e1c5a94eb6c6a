#include "server/heal/membership/diverged_replicas.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"

namespace mendfs {

bool DivergedReplicas::ObserveHeader(const PeerHeader& header) {
  Identity& identity = replica_.identity;
  if (!header.membership.DivergesFrom(identity.GetMetadata().membership)) return false;
  CountBranch("diverged history refused");
  const TimePoint now = replica_.scheduler.GetTime();
  const uint32_t server_index = header.membership.members[header.member_index % kReplicaCount].server_index;
  header_times_[server_index] = now;
  if ((header.state != ReplicaState::kVoting && !header.is_sole_survivor) ||
      !IsEnabled(SafetyRule::kDivergedSetStopsVotes))
    return true;
  // The sender repeats a hello after at most a round timeout.
  serving_expiry_ = now + replica_.timing.lease_duration + replica_.timing.round_timeout;
  if (identity.GetState() == ReplicaState::kVoting || identity.IsStalled()) {
    spdlog::error("this server stops voting, because server {} serves a diverged history of set {}",
                  server_index, identity.GetSetIndex());
    identity.Stop({kRoleChangeCode});
  }
  return true;
}

Task<> DivergedReplicas::WaitUntilNoneServes() const {
  while (replica_.scheduler.GetTime() < serving_expiry_)
    co_await replica_.scheduler.SleepUntil(serving_expiry_);
}

void DivergedReplicas::AddFaults(Faults& faults) const {
  for (const auto& [server_index, time] : header_times_) {
    if (replica_.scheduler.GetTime() - time > replica_.timing.quorum_timeout) continue;
    faults[fmt::format("the store of server {}", server_index)] = fmt::format(
        "has a diverged history of set {}: each side has a `server recover` or `server adopt` that the other "
        "lacks; stop the servers whose state you give up, and empty their directories",
        replica_.identity.GetSetIndex());
  }
}

}  // namespace mendfs
