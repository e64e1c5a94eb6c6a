#include "client/projects/membership.h"

#include <algorithm>
#include <map>

#include "client/projects/settings.h"
#include "protocol/assigned_numbers.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr FeatureLevel kForeignLinksLevel = kNextFeatureLevel;  // See Inode::foreign_links.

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

bool HasNameInProject(const Inode& inode, FileId project_id) {
  return inode.project_id == project_id ||
         (project_id != 0 && std::ranges::count(inode.foreign_links, project_id, &LinkLabel::project_id) > 0);
}

void SetLabel(Session& session, Proposal& proposal, FileId project_id) {
  if (HasNameInProject(*proposal.GetValue().FindInode(), project_id)) return;
  Inode& inode = ModifyInode(proposal);
  inode.project_id = project_id;
  inode.project_clock = session.cluster.clock.Tick();
  inode.foreign_links.clear();
}

void SetLabelOfLink(Session& session, Proposal& proposal, OperationId link_id, FileId project_id) {
  const Inode& inode = *proposal.GetValue().FindInode();
  if (inode.CountNames() <= 1 || !session.cluster.IsFeatureLevelUsable(kForeignLinksLevel)) {
    SetLabel(session, proposal, project_id);
    return;
  }
  std::map<OperationId, FileId> labels;
  for (const OperationId id : inode.link_ids) labels[id] = inode.project_id;
  for (const LinkLabel& foreign : inode.foreign_links) {
    if (labels.contains(foreign.link_id)) labels[foreign.link_id] = foreign.project_id;
  }
  for (const OperationId id : inode.trash_link_ids) labels.erase(id);
  if (!labels.contains(link_id) || (labels[link_id] == project_id && inode.project_id == project_id)) return;
  labels[link_id] = project_id;
  // A name outside all projects does not take the file out of the project of another name.
  const auto labeled = std::ranges::find_if(labels, [](const auto& label) { return label.second != 0; });
  Inode& changed = ModifyInode(proposal);
  changed.foreign_links.clear();
  SetLabel(session, proposal, project_id != 0 || labeled == labels.end() ? project_id : labeled->second);
  for (const auto& [id, label] : labels) {
    if (label != changed.project_id) changed.foreign_links.push_back({id, label});
  }
}

void FollowRemainingLinks(Session& session, Inode& inode) {
  std::erase_if(inode.foreign_links, [&](const LinkLabel& foreign) {
    return std::ranges::count(inode.link_ids, foreign.link_id) == 0;
  });
  if (inode.foreign_links.empty() || inode.foreign_links.size() < inode.CountNames()) return;
  inode.project_id = std::ranges::max(inode.foreign_links, {}, &LinkLabel::project_id).project_id;
  inode.project_clock = session.cluster.clock.Tick();
  std::erase_if(inode.foreign_links,
                [&](const LinkLabel& foreign) { return foreign.project_id == inode.project_id; });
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
