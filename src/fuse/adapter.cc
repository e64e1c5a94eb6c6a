#include "fuse/adapter.h"

#include <fuse_lowlevel.h>

#include <ctime>

namespace mendfs::fuse {
namespace {

Duration QueryClock(int (*query)(clockid_t, timespec*), clockid_t clock_id) {
  timespec value{};
  MENDFS_CHECK(query(clock_id, &value) == 0);
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

// The kernel's timeouts count timer ticks, as the coarse clock does. It rounds a timeout up to a tick, and
// uses the entry until the end of that tick.
Duration GetTimerLag() {
  const Duration tick_time = QueryClock(clock_gettime, CLOCK_MONOTONIC_COARSE);
  return QueryClock(clock_gettime, CLOCK_MONOTONIC) - tick_time +
         2 * QueryClock(clock_getres, CLOCK_MONOTONIC_COARSE);
}

}  // namespace

Adapter::Adapter(Scheduler& scheduler, Session& session, Notifier& notifier)
    : scheduler(scheduler),
      session(session),
      notifier(notifier),
      leases(
          session,
          [this](FileId file_id) {
            // A negative offset skips the pages, whose locks a request may hold.
            bool is_invalidated = true;
            for (const NodeId node_id : nodes.GetNodeIds(file_id)) {
              if (kernel != nullptr && fuse_lowlevel_notify_inval_inode(kernel, node_id, -1, 0) != 0)
                is_invalidated = false;
            }
            return is_invalidated;
          },
          GetTimerLag),
      requests(scheduler) {}

}  // namespace mendfs::fuse
