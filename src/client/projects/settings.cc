#include "client/projects/settings.h"

#include "client/projects/labeling.h"
#include "client/projects/membership.h"
#include "client/projects/quota.h"
#include "client/projects/registry.h"

namespace mendfs {
namespace {

Result<> CheckProjectChanges(const ProjectChanges& changes) {
  if (changes.max_bytes > kMaxQuota || changes.max_files > kMaxQuota)
    return MakeError(EINVAL, "max_bytes and max_files may be at most {}", kMaxQuota);
  if (changes.trash_seconds > kMaxTrashSeconds)
    return MakeError(EINVAL, "trash_seconds may be at most {}", kMaxTrashSeconds);
  return {};
}

void ApplyProjectChanges(const ProjectChanges& changes, ProjectSettings& settings) {
  if (changes.max_bytes) settings.max_bytes = settings.available_bytes = *changes.max_bytes;
  if (changes.max_files) settings.max_files = settings.available_files = *changes.max_files;
  settings.trash_seconds = changes.trash_seconds.value_or(settings.trash_seconds);
  settings.keeps_replaced_files = changes.keeps_replaced_files.value_or(settings.keeps_replaced_files);
  settings.is_labeling |= changes.relabels;
}

// Without the usage of a set, the limits apply to that of the others.
Task<ClusterUsage> FetchAvailableUsage(Session& session, FileId project_id, bool has_quota) {
  if (!has_quota) co_return ClusterUsage{.result = MakeError(ENODATA)};
  co_return co_await FetchUsage(session, {project_id}, session.cluster.timing.quorum_timeout);
}

}  // namespace

Task<Result<>> SetProject(Session& session, FileId directory_id, ProjectChanges changes,
                          std::function<void()> count_file) {
  CO_RETURN_IF_ERROR(CheckProjectChanges(changes));
  CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await ReadInode(session, directory_id));
  if (!S_ISDIR(directory->mode)) co_return MakeError(ENOTDIR);
  CO_ASSIGN_OR_RETURN(const FileId trash_directory_id, co_await RegisterProject(session, directory_id));
  ClusterUsage usage =
      co_await FetchAvailableUsage(session, directory_id, changes.max_bytes || changes.max_files);
  ProjectSettings settings;
  const auto apply_changes = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    ASSIGN_OR_RETURN(settings, DecodeProjectSettings(inode.project_settings));
    RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    settings.trash_directory_id = trash_directory_id;
    settings.is_labeling |= !IsProjectRoot(directory_id, inode);
    ApplyProjectChanges(changes, settings);
    UpdateAvailableAmounts(settings, directory_id, usage);
    SetLabel(session, proposal, directory_id);
    ModifyInode(proposal).project_settings = EncodeProjectSettings(settings);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await UpdateInode(session, directory_id, apply_changes));
  const TimePoint effect_time = session.scheduler.GetTime() + GetProjectDelay(session.cluster.timing);
  CO_RETURN_IF_ERROR(
      co_await RecordTrashSeconds(session, trash_directory_id, settings.trash_seconds, /*may_lower=*/true));
  if (settings.is_labeling) {
    CO_RETURN_IF_ERROR(co_await LabelTree(session, directory_id, directory_id, std::move(count_file)));
    usage = co_await FetchAvailableUsage(session, directory_id, settings.HasQuota());
    CO_RETURN_IF_ERROR(co_await UpdateProjectSettings(session, directory_id, [&](ProjectSettings& current) {
      current.is_labeling = false;
      UpdateAvailableAmounts(current, directory_id, usage);
    }));
  }
  co_await session.scheduler.SleepUntil(effect_time);
  co_return {};
}

Task<Result<>> RemoveProject(Session& session, FileId directory_id, std::function<void()> count_file) {
  CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await ReadInode(session, directory_id));
  if (directory->project_settings.empty()) co_return MakeError(EINVAL, "the directory is no project");
  FileId outer_id = 0;
  if (directory_id != kRootId) {
    CO_ASSIGN_OR_RETURN(outer_id, co_await FindEnclosingProject(session, directory->parent_id));
  }
  // The settings stay until the end, as the mark of an unfinished removal.
  const auto start_removal = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    ASSIGN_OR_RETURN(ProjectSettings settings, DecodeProjectSettings(inode.project_settings));
    settings.max_bytes = settings.max_files = 0;
    settings.is_labeling = true;
    SetLabel(session, proposal, outer_id);
    ModifyInode(proposal).project_settings = EncodeProjectSettings(settings);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await UpdateInode(session, directory_id, start_removal));
  CO_RETURN_IF_ERROR(co_await LabelTree(session, directory_id, outer_id, std::move(count_file)));
  co_return co_await UpdateInode(session, directory_id,
                                 [&](Proposal& proposal, const Inode& inode) -> Result<> {
                                   if (!IsProjectRoot(directory_id, inode))
                                     ModifyInode(proposal).project_settings.clear();
                                   return {};
                                 });
}

Task<Result<std::optional<ProjectSettings>>> ReadProjectSettings(Session& session, FileId project_id) {
  const Result<InodePointer> root = co_await ReadInode(session, project_id);
  if (HasErrorCode(root, ESTALE)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(root);
  if ((*root)->project_settings.empty() || (*root)->link_ids.empty()) co_return std::nullopt;
  co_return DecodeProjectSettings((*root)->project_settings);
}

Task<Result<>> UpdateProjectSettings(Session& session, FileId project_id,
                                     absl::FunctionRef<void(ProjectSettings&)> change) {
  const auto update = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    if (inode.project_settings.empty()) return {};
    ASSIGN_OR_RETURN(ProjectSettings settings, DecodeProjectSettings(inode.project_settings));
    change(settings);
    std::string encoded = EncodeProjectSettings(settings);
    if (encoded == inode.project_settings) return {};
    RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    ModifyInode(proposal).project_settings = std::move(encoded);
    return {};
  };
  const Result<> result = co_await UpdateInode(session, project_id, update);
  co_return HasErrorCode(result, ESTALE) ? Result<>() : result;
}

}  // namespace mendfs
