// The periodic work for all projects: it publishes what is left of their quotas, and purges their trash. It
// runs on the first voter of the set that stores the registry's name, so a cluster without projects sends
// nothing. Two keepers at once are safe.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "client/projects/registry.h"
#include "client/projects/usage.h"
#include "protocol/projects.h"
#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

class ProjectKeeper {
 public:
  ProjectKeeper(HealContext& context, const PeerMonitor& monitor) : context_(context), monitor_(monitor) {}

  Task<> Run();

 private:
  struct Project {
    FileId trash_directory_id = 0;
    std::optional<ProjectSettings> settings;  // Empty if the root is deleted, or no longer a project.
    bool is_busy = false;                     // A task is reading or updating its root.
    bool is_purging = false;
    TimePoint purge_time = TimePoint::min();
  };

  Task<bool> IsInCharge();
  Task<Result<>> RunPass();
  Task<> MaintainProject(FileId project_id, Project& project, std::shared_ptr<const ClusterUsage> usage);
  Task<> PurgeProject(FileId project_id, Project& project);
  Task<> FreeSpace(std::map<size_t, uint64_t> trash_bytes_by_set);

  HealContext& context_;
  const PeerMonitor& monitor_;
  std::map<FileId, Project> projects_;
  TimePoint space_check_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace mendfs
