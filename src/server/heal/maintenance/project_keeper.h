// The periodic work for all projects: it publishes what is left of their quotas, and purges their trash. It
// runs on the first voter of the set that stores the registry's name, so a cluster without projects sends
// nothing. Two keepers at once are safe.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/task_group.h"
#include "client/projects/registry.h"
#include "client/projects/usage.h"
#include "protocol/projects.h"
#include "server/heal/heal_context.h"
#include "server/heal/maintenance/space_keeper.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

class ProjectKeeper {
 public:
  ProjectKeeper(HealContext& context, const PeerMonitor& monitor) : context_(context), monitor_(monitor) {}

  Task<> Run();

 private:
  struct Project {
    FileId trash_directory_id = 0;
    uint64_t pass_index = 0;  // Of the latest pass that has found it in the registry.
    bool is_loaded = false;
    std::optional<uint64_t> trash_seconds;     // Empty if the root is deleted, or no longer a project.
    bool is_retention_recorded = false;        // See RecordTrashSeconds.
    std::optional<UsageCounts> applied_usage;  // That which the root's available amounts follow.
    bool is_busy = false;                      // A task is reading or updating its root.
    bool is_purging = false;                   // Or in `purge_queue_`.
    std::optional<bool> has_items;             // At the end of the latest purge.
    TimePoint purge_time = TimePoint::min();
  };

  Task<bool> IsInCharge();
  Task<Result<>> RunPass();
  void UpdateProjectList(const std::vector<RegisteredProject>& registered);
  // Updates `uptime_state_`, and stores it if a successor would otherwise miss too much of it.
  Task<Result<>> RecordUptime();
  Task<> MaintainProject(FileId project_id, Project& project, std::shared_ptr<const ClusterUsage> usage);
  void QueuePurgeIfDue(FileId project_id, Project& project);
  Task<> RunQueuedPurges();
  Task<> PurgeProject(FileId project_id, Project& project);

  HealContext& context_;
  const PeerMonitor& monitor_;
  UptimeTracker uptime_{context_};
  KeeperState uptime_state_;
  TimePoint uptime_state_time_ = TimePoint::min();  // Of its latest sample.
  TimePoint sample_time_ = TimePoint::min();
  SpaceKeeper space_keeper_{context_, uptime_};
  std::map<FileId, Project> projects_;
  uint64_t pass_index_ = 0;
  std::deque<FileId> purge_queue_;
  size_t purge_task_count_ = 0;
  TaskGroup root_updates_{context_.scheduler};
  TaskScope tasks_;
};

}  // namespace mendfs
