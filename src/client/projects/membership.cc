#include "client/projects/membership.h"

#include "base/test_hooks.h"
#include "client/projects/labeling.h"
#include "client/projects/settings.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

Task<Result<>> LabelLikeDirectory(Session& session, FileId directory_id, Link link) {
  CO_ASSIGN_OR_RETURN(const FileId project_id, co_await FindEnclosingProject(session, directory_id));
  co_return co_await (link.IsDirectory() ? LabelTree(session, link.file_id, project_id)
                                         : LabelFile(session, link.file_id, project_id));
}

Task<> LabelAfterSlowCall(Session& session, LabeledDirectory source, LabeledDirectory destination,
                          Link link) {
  const auto attempt = [&]() -> Task<Result<>> {
    bool has_changed = false;
    for (const LabeledDirectory& directory : {source, destination}) {
      CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, directory.directory_id));
      has_changed |= inode->project_id != directory.project_id;
      if (source.directory_id == destination.directory_id) break;
    }
    if (!has_changed) co_return {};
    CountBranch("slow call labels its file");
    co_return co_await LabelLikeDirectory(session, destination.directory_id, link);
  };
  while (true) {
    const Result<> result = co_await attempt();
    if (result || HasErrorCode(result, ESTALE)) co_return;
    co_await session.scheduler.Sleep(session.cluster.timing.operation_timeout);
  }
}

}  // namespace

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
    CO_ASSIGN_OR_RETURN(const CachedProject* const project, co_await LoadProject(session, project_id));
    if (project->settings.is_labeling || project->encoded_settings.empty()) co_return {};
  }
  // A walk may have ended since the labels were read.
  CO_ASSIGN_OR_RETURN(const FileId project_id,
                      co_await FindEnclosingProject(session, directory.directory_id));
  CO_ASSIGN_OR_RETURN(const InodePointer file, co_await ReadInode(session, file_id));
  // No file is outside a project at the root.
  if (file->project_id == project_id || (file->project_id == 0 && project_id == kRootId)) co_return {};
  co_return MakeError(EXDEV, "the new name is in another project than the file");
}

void CheckLabelIfSlow(Session& session, TimePoint start_time, LabeledDirectory source,
                      LabeledDirectory destination, const Link& link) {
  if (session.scheduler.GetTime() - start_time < GetProjectDelay(session.cluster.timing) ||
      !IsEnabled(SafetyRule::kSlowCallChecksProject))
    return;
  // The task is no part of the call, whose timeouts and interrupts would apply to it.
  const TraceId trace_id = session.scheduler.GetTraceId();
  session.scheduler.SetTraceId(kNoTrace);
  session.background_tasks.Spawn(LabelAfterSlowCall(session, source, destination, link));
  session.scheduler.SetTraceId(trace_id);
}

Task<Result<>> CheckLabelOfAbandonedName(Session& session, Key entry_key, Entry entry) {
  if (!entry.link || (!entry.creation && entry.receipts.empty()) ||
      !IsEnabled(SafetyRule::kSlowCallChecksProject))
    co_return {};
  const FileId directory_id = GetFileId(entry_key);
  CO_ASSIGN_OR_RETURN(
      const SnapshotPointer parent,
      co_await session.reader.Read(MakeInodeKey(directory_id), {.is_cacheable = true, .is_optional = true}));
  const Inode* directory = parent->value.FindInode();
  if (directory == nullptr || directory->project_id == 0) co_return {};
  CO_ASSIGN_OR_RETURN(const SnapshotPointer file,
                      co_await session.reader.Read(MakeInodeKey(entry.link->file_id)));
  const Inode* inode = file->value.FindInode();
  if (inode == nullptr || inode->project_id == directory->project_id ||
      IsProjectRoot(entry.link->file_id, *inode) ||
      (directory_id == kRootId && GetName(entry_key) == kRegistryName))
    co_return {};
  CountBranch("server labels the file of an abandoned change");
  co_return co_await LabelLikeDirectory(session, directory_id, *entry.link);
}

}  // namespace mendfs
