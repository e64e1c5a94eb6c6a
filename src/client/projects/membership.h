// Keeps each file in the project of its directory, through renames and links. The project id in an inode is
// its *label*.
#pragma once

#include "client/inodes.h"
#include "client/projects/project_cache.h"

namespace mendfs {

// A directory as a call has read it.
struct LabeledDirectory {
  FileId directory_id = 0;
  FileId project_id = 0;
};

// Returns the nearest project root among the directory and its ancestors, or 0. That differs from the label
// while a project is being created or removed.
Task<Result<FileId>> FindEnclosingProject(Session& session, FileId directory_id);

// By its label, or by that of a name from before that project was set.
bool HasNameInProject(const Inode& inode, FileId project_id);
// Does nothing if HasNameInProject.
void SetLabel(Session& session, Proposal& proposal, FileId project_id);
// The same for one name of the file, and records the projects of its other names.
void SetLabelOfLink(Session& session, Proposal& proposal, OperationId link_id, FileId project_id);
// Follows the removal of a link. A file leaves a project with its last name there.
void FollowRemainingLinks(Session& session, Inode& inode);

// Returns the label of the renamed file at its destination. Fails with EXDEV if it would leave its project.
Task<Result<FileId>> CheckRenameWithinProject(Session& session, LabeledDirectory source,
                                              LabeledDirectory destination, Link link);
// For a file whose label `file_project_id` has differed from that of `directory`. Fails with EXDEV unless the
// creation or removal of a project explains that.
Task<Result<>> CheckLinkWithinProject(Session& session, FileId file_id, FileId file_project_id,
                                      LabeledDirectory directory);

}  // namespace mendfs
