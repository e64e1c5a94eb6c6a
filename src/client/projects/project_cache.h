// What a session knows of the projects that it uses. The settings come from the inode of a project's root,
// which every path walk into the project reads anyway.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <array>

#include "client/session.h"
#include "protocol/projects.h"

namespace mendfs {

// A client uses a project's settings, and the project id of a directory, for at most this long after it has
// read them.
inline Duration GetProjectDelay(const Timing& timing) { return 2 * timing.lease_duration; }

// What this session may still add before it asks the servers for the usage. See quota.h.
struct QuotaAllowance {
  int64_t byte_count = 0;
  int64_t file_count = 0;
};

struct CachedProject {
  explicit CachedProject(Scheduler& scheduler) : measured(scheduler) {}

  std::string encoded_settings;
  ProjectSettings settings;  // The defaults if the root is deleted, or no longer a project.
  TimePoint read_time = TimePoint::min();
  bool is_refreshing = false;

  QuotaAllowance allowance;
  QuotaAllowance measured_allowance;
  TimePoint measurement_time = TimePoint::min();
  bool is_measurement_exact = false;  // Otherwise `measured_allowance` may be too low.
  bool is_measuring = false;
  QuotaAllowance concurrent_charges;  // Admitted during the running measurement, which may omit them.
  Result<> measurement_result;
  Signal measured;
};

// See late_labels.h.
struct RunningLabelChecks {
  int count = 0;
  TimePoint latest_start_time;
};

class ProjectCache {
 public:
  absl::node_hash_map<FileId, CachedProject> projects;
  // By entry key and link id: links that are in the trash, and whose removal is about to be repeated.
  absl::flat_hash_set<std::string> kept_links;
  absl::flat_hash_map<Key, RunningLabelChecks> label_checks;  // By entry key.
  // Two generations of thread ids, by the clock of the link id. See name_creators.h.
  std::array<absl::flat_hash_map<Clock, uint32_t>, 2> name_creators;
  absl::node_hash_map<size_t, TimePoint> space_wait_times;  // By set index. See trash_space.h.
  std::optional<TimePoint> keeper_ping_time;                // Of the next one. See trash.cc.
};

// `root` is null if the directory has been deleted. `read_time` precedes the read.
CachedProject& RecordProjectRoot(Session& session, FileId project_id, const Inode* root, TimePoint read_time);
// Returns null unless the settings are known, from less than GetProjectDelay ago or under a lease.
CachedProject* FindCurrentProject(Session& session, FileId project_id);
// The same, but reads the root if necessary. The result stays valid for the life of the session.
Task<Result<CachedProject*>> LoadProject(Session& session, FileId project_id);

}  // namespace mendfs
