#include "client/health/heal_barrier.h"

#include "base/task_group.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

Task<Result<>> PassBarrier(ReplicaSet& set, size_t replica_index, HealStage stage) {
  const Outcome<EmptyReply> outcome = co_await CallReplica(set, replica_index, HealBarrierRequest{stage});
  if (outcome) co_return {};
  if (outcome.error() == Status::kForbidden)
    co_return MakeError(EACCES, "waiting for heal needs the admin key");
  co_return MakeError(EAGAIN);
}

}  // namespace

Task<Result<Epoch>> GetCommonEpoch(ReplicaSet& set) {
  const Epoch epoch = set.GetEpoch();
  Call call(set, PingRequest{});
  if (co_await call.Gather({.initial_count = kReplicaCount},
                           [&] { return call.CountStatus(Status::kOk) == kReplicaCount; })) {
    co_return epoch;
  }
  set.SearchMembersIfLost();
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (const Error& error = set.GetChannel(index).GetLastError(); error.code == EACCES)
      co_return tl::unexpected(error);
  }
  co_return MakeError(EAGAIN);
}

Task<Result<>> PassHealBarriers(ReplicaSet& set) {
  CO_ASSIGN_OR_RETURN(const Epoch first_epoch, co_await GetCommonEpoch(set));
  TaskGroup barriers(set.GetCluster().scheduler);
  for (const HealStage stage : {HealStage::kRecords, HealStage::kBlobs}) {
    for (size_t index = 0; index < kReplicaCount; ++index) barriers.Spawn(PassBarrier(set, index, stage));
    CO_RETURN_IF_ERROR(co_await barriers.Join());
  }
  // A replica that was rebuilt meanwhile has lost what its barriers promised.
  CO_ASSIGN_OR_RETURN(const Epoch last_epoch, co_await GetCommonEpoch(set));
  co_return MakeResult(last_epoch == first_epoch ? 0 : EAGAIN);
}

}  // namespace mendfs
