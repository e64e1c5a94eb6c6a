// Returns a project to the registry after a recovery has lost its entry, for `mendfs repair`.
#pragma once

#include "tools/admin/repair_tree.h"

namespace mendfs {

// Moves a surviving trash directory back with its items, and otherwise creates an empty one.
// REQUIRES: every surviving directory has a name.
Task<Result<>> RepairRegistration(Session& session, const TreeRepairOptions& options, FileId project_id);

}  // namespace mendfs
