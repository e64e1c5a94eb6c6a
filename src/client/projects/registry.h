// The hidden directory that lists all projects. See kRegistryName.
#pragma once

#include <vector>

#include "client/operations.h"
#include "protocol/keeper_state.h"

namespace mendfs {

// Its root may have been deleted, or may no longer be a project.
struct RegisteredProject {
  FileId project_id = 0;
  FileId trash_directory_id = 0;
};

// Root, with access to the registry.
const Credentials& GetRegistryCredentials();

// Returns the id of the project's trash directory, which it creates if necessary.
Task<Result<FileId>> RegisterProject(Session& session, FileId project_id);
// Fails with ENOTEMPTY unless the project's trash is empty.
Task<Result<>> UnregisterProject(Session& session, FileId project_id);
Task<Result<std::vector<RegisteredProject>>> ListRegisteredProjects(Session& session);

// The next two fail with ENOENT if there has never been a project.
Task<Result<KeeperState>> ReadKeeperState(Session& session);
// Stores nothing if `change` fails.
Task<Result<>> UpdateKeeperState(Session& session, SpaceNeed space_need,
                                 absl::FunctionRef<Result<>(KeeperState&)> change);

// Stores the project's setting with its trash, which outlives the root. Does nothing for 0.
Task<Result<>> RecordTrashSeconds(Session& session, FileId trash_directory_id, uint64_t trash_seconds,
                                  bool may_lower);

}  // namespace mendfs
