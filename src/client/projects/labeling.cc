// A new file inherits its directory's label, and a renamed or linked file takes it. So all directories are
// labeled first, and the files once the calls that have read the earlier labels are over.
#include "client/projects/labeling.h"

#include <absl/container/btree_set.h>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/data/extent_edits.h"
#include "client/directory/read_directory.h"
#include "client/projects/membership.h"
#include "client/projects/settings.h"
#include "client/transaction/entries.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentLabelListings = 32;
constexpr size_t kMaxConcurrentLabels = 256;

class TreeLabeler {
 public:
  TreeLabeler(Session& session, FileId root_id, FileId project_id)
      : session_(session), root_id_(root_id), project_id_(project_id) {}

  Task<Result<>> LabelDirectories() {
    CO_RETURN_IF_ERROR(co_await AddDirectory(root_id_));
    if (directory_ids_.empty()) co_return {};
    CO_ASSIGN_OR_RETURN(uint64_t move_count, co_await ReadMoveCount());
    CO_RETURN_IF_ERROR(co_await ListDirectories(/*labels_files=*/false));
    while (true) {
      if (IsEnabled(SafetyRule::kLabelingWaitsForCalls))
        co_await session_.scheduler.Sleep(GetProjectDelay(session_.cluster.timing));
      has_changed_label_ = false;
      CO_RETURN_IF_ERROR(co_await ListDirectories(/*labels_files=*/false));
      CO_ASSIGN_OR_RETURN(const uint64_t new_move_count, co_await ReadMoveCount());
      const bool may_have_missed_directory = std::exchange(move_count, new_move_count) != new_move_count &&
                                             IsEnabled(SafetyRule::kLabelingRepeatsAfterMove);
      if (!has_changed_label_ && !may_have_missed_directory) break;
    }
    co_return IsEnabled(SafetyRule::kLabelingFollowsMovedDirectory) ? co_await ReleaseMovedDirectories()
                                                                    : Result<>();
  }

  Task<Result<>> LabelFiles(std::function<void()> count_file) {
    count_file_ = std::move(count_file);
    return ListDirectories(/*labels_files=*/true);
  }

 private:
  Task<Result<uint64_t>> ReadMoveCount() {
    if (project_id_ == 0) co_return 0;
    CO_ASSIGN_OR_RETURN(const std::optional<ProjectSettings> settings,
                        co_await ReadProjectSettings(session_, project_id_));
    co_return settings ? settings->unlabeled_move_count : 0;
  }

  // Labels the directory and queues its listing, unless it is the root of another project.
  Task<Result<>> AddDirectory(FileId directory_id) {
    bool is_included = false;
    const auto label = [&](Proposal& proposal, const Inode& inode) -> Result<> {
      is_included = directory_id == project_id_ || !IsProjectRoot(directory_id, inode);
      if (!is_included || inode.project_id == project_id_) return {};
      RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
      has_changed_label_ = true;
      SetLabel(session_, proposal, project_id_);
      return {};
    };
    const Result<> result = co_await UpdateInode(session_, directory_id, label);
    if (result && is_included && directory_ids_.insert(directory_id).second) queue_.push_back(directory_id);
    co_return HasErrorCode(result, ESTALE) ? Result<>() : result;
  }

  Task<Result<>> AddFile(FileId file_id, Key entry_key) {
    std::optional<Link> link;
    bool needs_link = false;
    bool has_unmerged_holes = false;
    const auto label = [&](Proposal& proposal, const Inode& inode) -> Result<> {
      has_unmerged_holes = project_id_ != 0 && HasUnmergedHoles(inode.extent_map);
      if (inode.project_id == project_id_ && inode.foreign_links.empty()) return {};
      needs_link = inode.CountNames() > 1 && !link;
      if (needs_link) return {};
      RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
      SetLabelOfLink(session_, proposal, link.value_or(Link()).id, project_id_);
      return {};
    };
    Result<> result = co_await UpdateInode(session_, file_id, label);
    if (result && needs_link) {
      CO_ASSIGN_OR_RETURN(link, co_await ResolveEntry(session_, entry_key, {}));
      // The name may have moved to a directory that has been listed.
      const bool is_linked = link && link->file_id == file_id;
      result = co_await (is_linked ? UpdateInode(session_, file_id, label)
                                   : LabelFile(session_, file_id, project_id_));
    }
    if (!HasErrorCode(result, ESTALE)) CO_RETURN_IF_ERROR(result);
    // After a failure, the usage only has an upper bound of the file.
    if (has_unmerged_holes) std::ignore = co_await MergeEditsOnce(session_, file_id);
    if (count_file_) count_file_();
    co_return {};
  }

  // Lists by id, so that the rename of a known directory cannot hide it.
  Task<Result<>> ListDirectories(bool labels_files) {
    CountBranch("pass over the directories of a tree");
    queue_.assign(directory_ids_.begin(), directory_ids_.end());
    unlisted_ids_ = directory_ids_;
    unlisted_ids_.erase(root_id_);
    TaskGroup labels(session_.scheduler);
    TaskGroup listings(session_.scheduler);
    while (!queue_.empty()) {
      for (const FileId directory_id : std::exchange(queue_, {})) {
        co_await listings.WaitUntilBelow(kMaxConcurrentLabelListings);
        if (listings.HasFailed() || labels.HasFailed()) break;
        listings.Spawn(ListDirectory(directory_id, labels_files, labels));
      }
      const Result<> result = co_await listings.Join();
      CO_RETURN_IF_ERROR(co_await labels.Join());
      CO_RETURN_IF_ERROR(result);
    }
    co_return {};
  }

  Task<Result<>> ListDirectory(FileId directory_id, bool labels_files, TaskGroup& labels) {
    for (DirectoryCursor cursor; cursor.shard_index < GetShardCount(directory_id) && !labels.HasFailed();) {
      CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                          co_await ReadDirectoryPage(session_, directory_id, cursor));
      for (const DirectoryEntry& entry : entries) {
        if (S_ISDIR(entry.type)) unlisted_ids_.erase(entry.file_id);
        if (S_ISDIR(entry.type) ? labels_files || directory_ids_.contains(entry.file_id) : !labels_files)
          continue;
        co_await labels.WaitUntilBelow(kMaxConcurrentLabels);
        labels.Spawn(labels_files ? AddFile(entry.file_id, MakeEntryKey(directory_id, entry.name))
                                  : AddDirectory(entry.file_id));
      }
    }
    co_return {};
  }

  // A directory can leave the tree between the listing of its parent and its own label.
  Task<Result<>> ReleaseMovedDirectories() {
    for (const FileId directory_id : std::exchange(unlisted_ids_, {})) {
      const Result<FileId> project_id = co_await FindEnclosingProject(session_, directory_id);
      if (HasErrorCode(project_id, ESTALE) || project_id == project_id_) continue;
      CO_RETURN_IF_ERROR(project_id);
      CountBranch("labeled directory has left its tree");
      TreeLabeler labeler(session_, directory_id, *project_id);
      CO_RETURN_IF_ERROR(co_await labeler.LabelDirectories());
      CO_RETURN_IF_ERROR(co_await labeler.LabelFiles({}));
      for (const FileId moved_id : labeler.directory_ids_) directory_ids_.erase(moved_id);
    }
    co_return {};
  }

  Session& session_;
  FileId root_id_;
  FileId project_id_;
  std::function<void()> count_file_;
  absl::btree_set<FileId> directory_ids_;
  absl::btree_set<FileId> unlisted_ids_;  // Known directories whose names the latest pass has not met.
  std::vector<FileId> queue_;
  bool has_changed_label_ = false;
};

}  // namespace

Task<Result<>> LabelFile(Session& session, FileId file_id, FileId project_id) {
  const auto label = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    if (inode.project_id != project_id) RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    SetLabel(session, proposal, project_id);
    return {};
  };
  const Result<> result = co_await UpdateInode(session, file_id, label);
  co_return HasErrorCode(result, ESTALE) ? Result<>() : result;
}

Task<Result<>> LabelTree(Session& session, FileId directory_id, FileId project_id,
                         std::function<void()> count_file) {
  TreeLabeler labeler(session, directory_id, project_id);
  CO_RETURN_IF_ERROR(co_await labeler.LabelDirectories());
  co_return co_await labeler.LabelFiles(std::move(count_file));
}

}  // namespace mendfs
