#include "tools/admin/wait_for_heal.h"

#include <map>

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
  ClusterClient& cluster = session.cluster;
  std::map<size_t, Epoch> healed_epochs;  // By set index.
  size_t waited_set_count = 0;
  // A set that is healed may lose a member while another one takes hours.
  const auto confirm_or_wait = [&](size_t index) -> Task<Result<>> {
    ReplicaSet& set = cluster.GetSet(index);
    if (healed_epochs.contains(index)) {
      const Result<Epoch> epoch = co_await GetCommonEpoch(set);
      if (epoch == healed_epochs[index]) co_return {};
    }
    ++waited_set_count;
    CO_RETURN_IF_ERROR(co_await WaitForSetHeal(set));
    healed_epochs[index] = set.GetEpoch();
    co_return {};
  };
  do {
    waited_set_count = 0;
    TaskGroup sets(session.scheduler);
    for (const size_t index : cluster.map.ListRemainingSetIndexes()) sets.Spawn(confirm_or_wait(index));
    CO_RETURN_IF_ERROR(co_await sets.Join());
  } while (waited_set_count > 0 && cluster.GetSetCount() > 1);
  co_return {};
}

}  // namespace mendfs
