#include "register/space_refusal.h"

namespace mendfs {

std::optional<size_t> FindFailingReplica(ReplicaSet& set) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (set.GetChannel(index).GetFailureTime()) return index;
  }
  return std::nullopt;
}

bool LacksSpace(ReplicaSet& set, SpaceNeed need) {
  size_t full_count = 0;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Channel& channel = set.GetChannel(index);
    if (!channel.HasSpace(need) && !channel.GetFailureTime()) ++full_count;
  }
  return full_count > 1 || (full_count == 1 && (need == SpaceNeed::kData || FindFailingReplica(set)));
}

Task<bool> ConfirmLackOfSpace(ReplicaSet& set, SpaceNeed need) {
  Call call(set, PingRequest{});
  co_await call.Gather({.initial_count = kReplicaCount},
                       [&] { return call.CountStatus(Status::kOk) == kReplicaCount; });
  co_return call.CountStatus(Status::kOk) >= kQuorumSize&& LacksSpace(set, need);
}

Task<bool> IsThirdReplicaRebuilding(ReplicaSet& set) {
  const std::optional<size_t> index = FindFailingReplica(set);
  if (!index) co_return false;
  const TimePoint deadline = set.GetCluster().scheduler.GetTime() + set.GetTiming().round_timeout;
  const Outcome<PingRequest::Reply> reply = co_await CallReplica(set, *index, PingRequest{}, deadline);
  co_return !reply && reply.error() == Status::kRebuilding;
}

bool IsRefusalLasting(ReplicaSet& set, const CallBase& call) {
  const size_t full_count = call.CountStatus(Status::kNoSpace);
  if (full_count != 1) return full_count > 1;
  if (call.CountStatus(Status::kRebuilding) > 0) return true;
  const std::optional<size_t> failing_index = FindFailingReplica(set);
  const TimePoint limit = set.GetCluster().scheduler.GetTime() - set.GetTiming().round_timeout;
  return failing_index && set.GetChannel(*failing_index).GetFailureTime() <= limit;
}

}  // namespace mendfs
