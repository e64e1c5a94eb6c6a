#include "fuse/adapter.h"

#include <fuse_lowlevel.h>

#include <ctime>

#include "fuse/page_cache/node_updates.h"
#include "fuse/permission_reloads.h"

namespace mendfs::fuse {
namespace {

Duration QueryClock(int (*query)(clockid_t, timespec*), clockid_t clock_id) {
  timespec value{};
  MENDFS_CHECK(query(clock_id, &value) == 0);
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

}  // namespace

// The kernel's timeouts count timer ticks, as the coarse clock does. It rounds a timeout up to a tick, and
// uses the entry until the end of that tick.
Duration GetTimerLag() {
  const Duration tick_time = QueryClock(clock_gettime, CLOCK_MONOTONIC_COARSE);
  return QueryClock(clock_gettime, CLOCK_MONOTONIC) - tick_time +
         2 * QueryClock(clock_getres, CLOCK_MONOTONIC_COARSE);
}

Adapter::Adapter(EventLoop& loop, Session& session, Notifier& notifier)
    : scheduler(loop),
      session(session),
      notifier(notifier),
      leases(
          session,
          [this](FileId file_id) {
            bool is_invalidated = true;
            for (const NodeId node_id : nodes.GetNodeIds(file_id)) {
              if (kernel != nullptr && !InvalidateAttributes(*this, node_id)) is_invalidated = false;
            }
            return is_invalidated;
          },
          GetTimerLag),
      call_inspector(loop, node_progress, is_stopping),
      reply_threads(loop),
      requests(loop) {
  session.on_content_change = [this](FileId file_id, ContentVersion old_version, ContentVersion new_version) {
    // A buffered write drops no page, and a change through one node drops none of an alias.
    const NodeTable::NodeIds node_ids = nodes.GetNodeIds(file_id);
    page_leases.RecordOwnChange(file_id, old_version, new_version);
    if (node_ids.size() > 1) page_leases.EndLease(file_id);
    if (node_ids.size() == 1 && !write_buffer.HasWrites(file_id))
      RecordOwnVersion(nodes.GetState(node_ids.front()), old_version, new_version);
  };
}

void Adapter::SpawnTask(Task<> task) {
  const TraceId trace_id = scheduler.GetTraceId();
  scheduler.SetTraceId(kNoTrace);
  requests.Spawn(std::move(task));
  scheduler.SetTraceId(trace_id);
}

}  // namespace mendfs::fuse
