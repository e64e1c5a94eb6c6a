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

Task<bool> WaitForTrashSpace(Session& session, FileId project_id, Key key) {
  ClusterClient& cluster = session.cluster;
  const Timing& timing = cluster.timing;
  const size_t set_index = cluster.GetSetIndexOfKey(key);
  const auto has_space = [&] { return cluster.GetSetOfKey(key).HasSpace(SpaceNeed::kData); };
  if (project_id == 0 || has_space()) co_return false;
  TimePoint& next_wait_time =
      session.projects->space_wait_times.try_emplace(set_index, TimePoint::min()).first->second;
  if (session.scheduler.GetTime() < next_wait_time) co_return false;
  const ClusterUsage usage = co_await FetchUsage(session, {}, timing.lease_duration);
  if (!usage.trash_bytes_by_set.contains(set_index)) {
    next_wait_time = session.scheduler.GetTime() + timing.lease_duration;
    co_return false;
  }
  CountBranch("change waits for the purge of the trash");
  // For the end of the previous purge's claim, and then for the deletion of the orphans.
  const Duration timeout = timing.server_settle_delay + timing.max_backlog_age + 2 * timing.orphan_lifetime;
  for (const TimePoint deadline = session.scheduler.GetTime() + timeout; session.scheduler.GetTime() < deadline;) {
    co_await session.scheduler.Sleep(timing.digest_interval);
    // Each reply reports the free space.
    Call call(cluster.GetSetOfKey(key), PingRequest{});
    std::ignore = co_await call.GatherQuorum({.initial_count = kReplicaCount});
    if (has_space()) co_return true;
  }
  next_wait_time = session.scheduler.GetTime() + kSpaceWaitPauseFactor * timeout;
  co_return false;
}

}  // namespace mendfs
