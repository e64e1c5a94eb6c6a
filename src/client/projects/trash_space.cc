#include "client/projects/trash_space.h"

#include "base/test_hooks.h"
#include "client/projects/project_cache.h"
#include "client/projects/usage.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// After a wait in vain, calls fail at once for this multiple of its duration.
constexpr int kSpaceWaitPauseFactor = 10;

}  // namespace

Task<bool> WaitForTrashSpace(Session& session, FileId project_id, Key key,
                             std::optional<TimePoint>& deadline) {
  if (project_id == 0) co_return false;
  Scheduler& scheduler = session.scheduler;
  const Timing& timing = session.cluster.timing;
  const size_t set_index = session.cluster.GetSetIndexOfKey(key);
  ReplicaSet& set = session.cluster.GetSet(set_index);
  TimePoint& next_wait_time =
      session.projects->space_wait_times.try_emplace(set_index, TimePoint::min()).first->second;
  // For the end of the previous purge's claim, and then for the deletion of the orphans.
  const Duration timeout = timing.server_settle_delay + timing.max_backlog_age + 2 * timing.orphan_lifetime;
  if (!deadline) {
    const auto is_full = [&](size_t index) { return set.GetChannel(index).IsFull(); };
    if (scheduler.GetTime() < next_wait_time || std::ranges::none_of(ReplicaOrder{0, 1, 2}, is_full))
      co_return false;
    const ClusterUsage usage = co_await FetchUsage(session, {}, timing.lease_duration);
    if (!usage.trash_bytes_by_set.contains(set_index)) {
      next_wait_time = scheduler.GetTime() + timing.lease_duration;
      co_return false;
    }
    CountBranch("change waits for the purge of the trash");
    deadline = scheduler.GetTime() + timeout;
  }
  while (scheduler.GetTime() < *deadline) {
    co_await scheduler.Sleep(timing.digest_interval);
    // Each reply reports the free space.
    Call call(set, PingRequest{});
    std::ignore = co_await call.GatherQuorum({.initial_count = kReplicaCount});
    if (set.HasSpace(SpaceNeed::kData)) co_return true;
  }
  next_wait_time = scheduler.GetTime() + kSpaceWaitPauseFactor * timeout;
  co_return false;
}

}  // namespace mendfs
