#include "client/session.h"

#include "client/projects/project_cache.h"
#include "client/transaction/settle.h"

namespace mendfs {

Session::Session(Scheduler& scheduler, Network& network, ClusterMap cluster_map, Timing timing)
    : scheduler(scheduler),
      cluster(scheduler, network, std::move(cluster_map), timing),
      proposer(cluster),
      reader(cluster, proposer),
      file_ids(cluster, proposer),
      recent_names(cluster),
      open_files(*this),
      file_locks(*this),
      settle_queue(*this),
      projects(std::make_unique<ProjectCache>()) {
  proposer.resolve_guard = [this](Key guard_key) { return ResolveGuard(*this, std::move(guard_key)); };
  proposer.handle_entry_accept = std::bind_front(&ShardCache::RecordAccept, &shard_cache);
  background_tasks.Spawn(open_files.ReportDeferredChanges());
  background_tasks.Spawn(file_locks.RenewPeriodically());
  background_tasks.Spawn(settle_queue.Run());
}

Session::~Session() = default;

Task<> Session::Drain() {
  co_await file_locks.ReleaseAll();
  co_await blob_repacker.Drain();
  co_await settle_queue.Drain();
  co_await open_files.ReleaseAll();
  co_await reader.ReleaseLeases();
}

}  // namespace mendfs
