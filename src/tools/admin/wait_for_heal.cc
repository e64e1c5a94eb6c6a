#include "tools/admin/wait_for_heal.h"

#include "base/task_group.h"
#include "client/health/heal_barrier.h"

namespace mendfs {
namespace {

// A handshake that was corrupted in transit looks like a wrong key.
constexpr int kMaxConsecutiveRejectionCount = 4;

}  // namespace

Task<Result<>> WaitForSetHeal(ReplicaSet& set) {
  int rejection_count = 0;
  // The servers of a removed set may be off for ever.
  while (!set.GetCluster().map.IsSetRemoved(set.GetIndex())) {
    Result<> result = co_await PassHealBarriers(set);
    rejection_count = HasErrorCode(result, EACCES) ? rejection_count + 1 : 0;
    const bool retries = HasErrorCode(result, EAGAIN) ||
                         (rejection_count > 0 && rejection_count < kMaxConsecutiveRejectionCount);
    if (!retries) co_return result;
    co_await set.GetCluster().scheduler.Sleep(set.GetTiming().digest_interval / 2);
  }
  co_return {};
}

Task<Result<>> WaitForHeal(Session& session) {
  TaskGroup sets(session.scheduler);
  for (const size_t index : session.cluster.map.ListRemainingSetIndexes())
    sets.Spawn(WaitForSetHeal(session.cluster.GetSet(index)));
  co_return co_await sets.Join();
}

}  // namespace mendfs
