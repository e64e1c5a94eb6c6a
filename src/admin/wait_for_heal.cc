#include "admin/wait_for_heal.h"

#include "base/task_group.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// A handshake that was corrupted in transit looks like a wrong key.
constexpr int kMaxConsecutiveRejectionCount = 4;

Task<Result<>> PassBarrier(ReplicaSet& set, size_t replica_index, HealStage stage) {
  const Outcome<EmptyReply> outcome = co_await CallReplica(set, replica_index, HealBarrierRequest{stage});
  if (outcome) co_return {};
  if (outcome.error() == Status::kForbidden)
    co_return MakeError(EACCES, "waiting for heal needs the admin key");
  co_return MakeError(EAGAIN);
}

// Returns the epoch if all three replicas vote in it.
Task<Result<Epoch>> GetCommonEpoch(ReplicaSet& set) {
  const Epoch epoch = set.GetEpoch();
  Call call(set, PingRequest{});
  if (co_await call.Gather({.initial_count = kReplicaCount},
                           [&] { return call.CountStatus(Status::kOk) == kReplicaCount; })) {
    co_return epoch;
  }
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (const Error& error = set.GetChannel(index).GetLastError(); error.code == EACCES)
      co_return tl::unexpected(error);
  }
  co_return MakeError(EAGAIN);
}

Task<Result<>> PassBarriers(ReplicaSet& set) {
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

}  // namespace

Task<Result<>> WaitForSetHeal(ReplicaSet& set) {
  int rejection_count = 0;
  while (true) {
    Result<> result = co_await PassBarriers(set);
    rejection_count = HasErrorCode(result, EACCES) ? rejection_count + 1 : 0;
    const bool retries = HasErrorCode(result, EAGAIN) ||
                         (rejection_count > 0 && rejection_count < kMaxConsecutiveRejectionCount);
    if (!retries) co_return result;
    co_await set.GetCluster().scheduler.Sleep(set.GetTiming().digest_interval / 2);
  }
}

Task<Result<>> WaitForHeal(Session& session) {
  TaskGroup sets(session.scheduler);
  for (size_t index = 0; index < session.cluster.GetSetCount(); ++index)
    sets.Spawn(WaitForSetHeal(session.cluster.GetSet(index)));
  co_return co_await sets.Join();
}

}  // namespace mendfs
