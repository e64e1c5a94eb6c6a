#include "client/projects/membership.h"

#include "client/projects/settings.h"
#include "rpc/retry.h"

namespace mendfs {

Task<Result<FileId>> FindEnclosingProject(Session& session, FileId directory_id) {
  for (absl::flat_hash_set<FileId> visited_ids; visited_ids.insert(directory_id).second;) {
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, directory_id));
    if (IsProjectRoot(directory_id, *inode)) co_return directory_id;
    if (directory_id == kRootId) co_return 0;
    directory_id = inode->parent_id;
  }
  co_return MakeError(ECANCELED, "the ancestors of directory {} moved while they were read", directory_id);
}

void SetLabel(Session& session, Proposal& proposal, FileId project_id) {
  if (proposal.GetValue().FindInode()->project_id == project_id) return;
  Inode& inode = ModifyInode(proposal);
  inode.project_id = project_id;
  inode.project_clock = session.cluster.clock.Tick();
}

Task<Result<FileId>> CheckRenameWithinProject(Session& session, LabeledDirectory source,
                                              LabeledDirectory destination, Link link) {
  if (source.project_id == 0 && destination.project_id == 0) co_return 0;
  InodePointer moved;
  if (link.IsDirectory()) {
    CO_ASSIGN_OR_RETURN(moved, co_await ReadInode(session, link.file_id));
    if (IsProjectRoot(link.file_id, *moved)) co_return link.file_id;
  }
  FileId project_id = destination.project_id;
  if (source.project_id != destination.project_id) {
    CO_ASSIGN_OR_RETURN(const FileId source_id, co_await FindEnclosingProject(session, source.directory_id));
    CO_ASSIGN_OR_RETURN(project_id, co_await FindEnclosingProject(session, destination.directory_id));
    if (source_id != project_id) co_return MakeError(EXDEV, "the destination is in another project");
  }
  if (moved != nullptr && project_id != 0 && moved->project_id != project_id) {
    const auto count_move = [](ProjectSettings& settings) { ++settings.unlabeled_move_count; };
    CO_RETURN_IF_ERROR(MarkNotApplied(co_await UpdateProjectSettings(session, project_id, count_move)));
  }
  co_return project_id;
}

Task<Result<>> CheckLinkWithinProject(Session& session, FileId file_id, FileId file_project_id,
                                      LabeledDirectory directory) {
  for (const FileId project_id : {file_project_id, directory.project_id}) {
    if (project_id == 0) continue;
    // Cached settings may precede the walk that has changed one of the labels.
    CO_ASSIGN_OR_RETURN(const std::optional<ProjectSettings> settings,
                        co_await ReadProjectSettings(session, project_id));
    if (!settings || settings->is_labeling) co_return {};
  }
  // A walk may have ended since the labels were read.
  CO_ASSIGN_OR_RETURN(const FileId project_id,
                      co_await FindEnclosingProject(session, directory.directory_id));
  CO_ASSIGN_OR_RETURN(const InodePointer file, co_await ReadInode(session, file_id));
  // No file is outside a project at the root.
  if (file->project_id == project_id || (file->project_id == 0 && project_id == kRootId)) co_return {};
  co_return MakeError(EXDEV, "the new name is in another project than the file");
}

}  // namespace mendfs
