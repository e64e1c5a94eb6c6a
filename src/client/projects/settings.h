// Creates, changes and removes projects. These functions check no permission.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "client/session.h"
#include "protocol/projects.h"

namespace mendfs {

struct ProjectChanges {
  std::optional<uint64_t> max_bytes;
  std::optional<uint64_t> max_files;
  std::optional<uint64_t> trash_seconds;
  std::optional<bool> keeps_replaced_files;
  bool relabels = false;  // Walks the tree of an existing project again.
};

// Makes the directory a project if it is none. All clients use the settings when it returns. After a failure,
// a further call finishes the work. See LabelTree for `count_file`.
Task<Result<>> SetProject(Session& session, FileId directory_id, ProjectChanges changes,
                          std::function<void()> count_file = {});
// Returns the tree to the project of its parent, if any. Fails with EINVAL if it is no project.
Task<Result<>> RemoveProject(Session& session, FileId directory_id, std::function<void()> count_file = {});

// Returns nothing if the directory is no project, or has been deleted.
Task<Result<std::optional<ProjectSettings>>> ReadProjectSettings(Session& session, FileId project_id);
// Does nothing in those cases, or if `change` leaves the settings as they are.
Task<Result<>> UpdateProjectSettings(Session& session, FileId project_id,
                                     absl::FunctionRef<void(ProjectSettings&)> change);

}  // namespace mendfs
