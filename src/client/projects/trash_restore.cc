#include "client/projects/trash_restore.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/saturating.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/operations/link.h"
#include "client/permissions.h"
#include "client/projects/quota.h"
#include "client/projects/restore_permissions.h"
#include "client/projects/settings.h"
#include "client/projects/trash_selection.h"
#include "client/transaction/entries.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentRestores = 256;
// A directory whose time is this much later than a removal from it has had another change.
constexpr Duration kMaxRemovalCommitDelay = 1s;

class TrashRestorer {
 public:
  TrashRestorer(Session& session, const Credentials& credentials, const TrashSearch& search,
                RestoreOptions options)
      : session_(session), credentials_(credentials), search_(search), options_(std::move(options)) {}

  Task<Result<RestoreCounts>> Run() {
    verdicts_.is_intended.resize(search_.matches.size());
    if (!options_.restores_all) {
      CO_ASSIGN_OR_RETURN(verdicts_, co_await FindIntendedRemovals(session_, search_, !options_.destination));
    }
    PlanSteps(verdicts_.is_intended);
    for (auto& [depth, steps] : steps_by_depth_) CO_RETURN_IF_ERROR(co_await RunSteps(steps));
    CO_RETURN_IF_ERROR(co_await RunDeferredSteps());
    ReportOmissions(verdicts_.is_intended);
    // A further run needs the items for the times of the directories.
    CO_RETURN_IF_ERROR(co_await VisitSteps(&TrashRestorer::RestoreTime));
    CO_RETURN_IF_ERROR(co_await VisitSteps(&TrashRestorer::EraseRestoredItem));
    co_return counts_;
  }

 private:
  // Restores a file or a directory.
  struct Step {
    FileId parent_id = 0;
    std::string_view name;
    Clock clock = 0;                    // Of the removal.
    const TrashMatch* match = nullptr;  // Null for a directory that only leads to matches.
    FileId directory_id = 0;
    Location target;
    bool is_done = false;
  };

  // What has become of a directory of the search.
  struct Destination {
    Result<FileId> directory_id = 0;
    bool is_created = false;   // By this run.
    bool is_restored = false;  // By this run or an earlier one.
    const TrashMatch* match = nullptr;
    Clock latest_link_clock = 0;  // Of the matches in it.
    // Of the final series of those, which no other change of the directory has interrupted.
    const Removal* first_removal = nullptr;
    const Removal* last_removal = nullptr;
    size_t erased_count = 0;
  };

  // What the matches of one file share.
  struct MatchedFile {
    // Nobody can have moved it out of the caller's reach, and changed it there.
    bool is_reachable = false;
    bool is_charged = false;
  };

  const TrashItem& GetItem(const TrashMatch& match) const { return search_.GetItem(match); }

  size_t GetMatchIndex(const Step& step) const { return step.match - search_.matches.data(); }
  bool IsJournalOfRemovedDatabase(const Step& step) const {
    return verdicts_.database_indexes.contains(GetMatchIndex(step));
  }

  // A journal would corrupt another file that has its database's name.
  Task<Result<>> RunDeferredSteps() {
    is_last_attempt_ = true;
    std::ranges::partition(deferred_steps_,
                           [&](const Step* step) { return !IsJournalOfRemovedDatabase(*step); });
    for (Step* step : deferred_steps_) {
      const auto database = verdicts_.database_indexes.find(GetMatchIndex(*step));
      if (database != verdicts_.database_indexes.end() && !restored_indexes_.contains(database->second)) {
        verdicts_.is_intended[database->first] = true;
      } else {
        CO_RETURN_IF_ERROR(co_await RestoreName({step, 1}));
      }
    }
    co_return {};
  }

  void PlanDirectory(FileId directory_id) {
    while (destinations_.try_emplace(directory_id).second) {
      const TrashParent& directory = search_.directories.at(directory_id);
      const bool is_needed = options_.destination ? directory.depth >= search_.depth : directory.is_removed;
      if (!is_needed) {
        destinations_[directory_id].directory_id = directory_id;
        return;
      }
      const Clock clock =
          directory.item_index ? search_.items[*directory.item_index].removal.clock : kMaxClock;
      steps_by_depth_[directory.depth].push_back(
          {directory.parent_id, directory.name, clock, nullptr, directory_id});
      if (directory_id == kRootId) return;
      directory_id = directory.parent_id;
    }
  }

  void PlanSteps(const std::vector<bool>& is_intended) {
    for (size_t index = 0; index < is_intended.size(); ++index) {
      if (is_intended[index]) continue;
      const TrashMatch& match = search_.matches[index];
      const TrashItem& item = GetItem(match);
      const Removal& removal = item.removal;
      PlanDirectory(removal.directory_id);
      Destination& parent = destinations_[removal.directory_id];
      parent.latest_link_clock = std::max(parent.latest_link_clock, removal.link_id.clock);
      if (S_ISDIR(item.type)) {
        PlanDirectory(removal.file_id);
        destinations_[removal.file_id].match = &match;
      } else {
        files_[item.file_id].is_reachable |=
            !match.has_name && (removal.is_last_name || match.change_clock <= removal.clock);
        steps_by_depth_[search_.directories.at(removal.directory_id).depth + 1].push_back(
            {removal.directory_id, removal.name, removal.clock, &match});
      }
    }
    for (size_t index = 0; index < is_intended.size(); ++index) {
      if (!is_intended[index]) AddToFinalSeries(GetItem(search_.matches[index]).removal);
    }
  }

  void AddToFinalSeries(const Removal& removal) {
    Destination& parent = destinations_.at(removal.directory_id);
    if (removal.clock < parent.latest_link_clock) return;
    const Removal* previous = std::exchange(parent.last_removal, &removal);
    if (previous == nullptr ||
        removal.directory_modification_time > AddTimeOffset(previous->time, kMaxRemovalCommitDelay.count()))
      parent.first_removal = &removal;
  }

  // An earlier version of a path that returns counts as superseded.
  void ReportOmissions(const std::vector<bool>& is_intended) {
    struct Omission {
      uint64_t file_count = 0;
      size_t latest_index = 0;
    };
    std::map<std::string, Omission> omissions;
    for (size_t index = 0; index < is_intended.size(); ++index) {
      const TrashMatch& match = search_.matches[index];
      const bool is_directory = S_ISDIR(GetItem(match).type);
      if (!is_intended[index] || (is_directory && destinations_.contains(GetItem(match).removal.file_id)))
        continue;
      Omission& omission = omissions[search_.GetPath(match)];
      omission = {omission.file_count + (is_directory ? 0 : 1), index};
    }
    for (size_t index = 0; index < is_intended.size() && !omissions.empty(); ++index) {
      if (is_intended[index]) continue;
      const auto omitted = omissions.find(search_.GetPath(search_.matches[index]));
      if (omitted == omissions.end() || omitted->second.latest_index > index) continue;
      counts_.superseded_count += omitted->second.file_count;
      omissions.erase(omitted);
    }
    counts_.omitted_count = omissions.size();
    if (!options_.report_omission) return;
    for (const auto& omitted : omissions) options_.report_omission(omitted.first);
  }

  // REQUIRES: the steps of the lower depths have run.
  Task<Result<>> RunSteps(std::vector<Step>& steps) {
    for (Step& step : steps) {
      const bool is_top = step.parent_id == 0 || search_.directories.at(step.parent_id).depth < search_.depth;
      step.target =
          options_.destination && is_top
              ? *options_.destination
              : Location{destinations_.at(step.parent_id).directory_id.value_or(0), std::string(step.name)};
    }
    const auto get_target = [](const Step& step) {
      return std::tie(step.target.directory_id, step.target.name);
    };
    std::ranges::sort(steps, [&](const Step& first, const Step& second) {
      return get_target(first) != get_target(second) ? get_target(first) < get_target(second)
                                                     : first.clock > second.clock;
    });
    TaskGroup names(session_.scheduler);
    for (auto begin = steps.begin(); begin != steps.end() && !names.HasFailed();) {
      const auto end = std::find_if(begin, steps.end(),
                                    [&](const Step& step) { return get_target(step) != get_target(*begin); });
      co_await names.WaitUntilBelow(kMaxConcurrentRestores);
      names.Spawn(RestoreName({std::exchange(begin, end), end}));
    }
    co_return co_await names.Join();
  }

  // The steps have one target, and the newest is the first.
  Task<Result<>> RestoreName(std::span<Step> steps) {
    // An earlier version must not take the name of one that has failed.
    bool has_failed_file = false;
    for (Step& step : steps) {
      const bool is_file = step.directory_id == 0;
      Result<> result = MakeError(EEXIST);
      if (!is_file || !has_failed_file) result = co_await RunStep(step);
      has_failed_file |= is_file && !result;
      if (is_file && HasErrorCode(result, EINPROGRESS)) {
        deferred_steps_.push_back(&step);
        continue;
      }
      step.is_done = result.has_value();
      if (result) continue;
      if (HasErrorCode(result, EROFS) || HasErrorCode(result, EIO)) co_return result;
      if (step.directory_id != 0)
        destinations_.at(step.directory_id).directory_id = tl::unexpected(result.error());
      if (step.directory_id == 0 && HasErrorCode(result, EEXIST)) {
        ++counts_.superseded_count;
        continue;
      }
      ++counts_.failure_count;
      if (options_.report_failure && step.target.directory_id != 0) {
        options_.report_failure(step.directory_id != 0 ? search_.directories.at(step.directory_id).path
                                                       : search_.GetPath(*step.match),
                                result.error());
      }
    }
    co_return {};
  }

  Task<Result<>> RunStep(const Step& step) {
    if (step.target.directory_id == 0) co_return MakeError(ENOENT, "its directory was not restored");
    if (step.parent_id != 0) {
      const Inode& former_parent = search_.directories.at(step.parent_id).inode;
      const uint32_t owner_id = step.directory_id != 0
                                    ? search_.directories.at(step.directory_id).inode.user_id
                                    : step.match->owner_id;
      CO_RETURN_IF_ERROR(CheckPermission(credentials_, former_parent, kDirectoryChangeMask));
      if (IsRemovalRestricted(credentials_, former_parent) && owner_id != credentials_.user_id)
        co_return MakeError(EPERM, "it belongs to user {}, and its directory is sticky", owner_id);
    }
    const TimePoint read_time = session_.scheduler.GetTime();
    CO_ASSIGN_OR_RETURN(const InodePointer parent, co_await OpenParent(session_, credentials_, step.target));
    CO_RETURN_IF_ERROR(CheckPermission(credentials_, *parent, kDirectoryChangeMask));
    if (IsDotName(step.target.name)) co_return MakeError(EEXIST);
    co_return co_await (step.directory_id != 0 ? RestoreDirectory(step)
                                               : RestoreFile(step, parent, read_time));
  }

  Task<Result<>> RestoreDirectory(const Step& step) {
    const Inode& removed = search_.directories.at(step.directory_id).inode;
    const NewFile file{
        .mode = removed.mode, .shard_count = GetShardCount(step.directory_id), .attributes = &removed};
    const bool is_project = IsProjectRoot(step.directory_id, removed) && !removed.project_settings.empty();
    if (is_project && options_.destination && credentials_.user_id != 0)
      co_return MakeError(EPERM, "only root can restore a project with --to; name a path inside it");
    const Credentials root;
    Result<Attributes> attributes = co_await Create(session_, root, step.target, file);
    Destination& destination = destinations_.at(step.directory_id);
    destination.is_created = attributes.has_value();
    if (attributes) ++counts_.directory_count;
    if (HasErrorCode(attributes, EEXIST)) attributes = co_await LookUp(session_, root, step.target);
    CO_RETURN_IF_ERROR(attributes);
    CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await ReadInode(session_, attributes->file_id));
    if (!S_ISDIR(directory->mode)) co_return MakeError(ENOTDIR, "a file has its name now");
    if (!IsAsPrivate(*directory, removed) && IsEnabled(SafetyRule::kRestoreChecksDirectory)) {
      co_return MakeError(
          EEXIST, "a directory that more users can access has its name now; rename that one, or use --to");
    }
    destination.directory_id = attributes->file_id;
    // Reads do not change the access time.
    destination.is_restored = directory->access_time == removed.access_time;
    if (!is_project) co_return {};
    CO_ASSIGN_OR_RETURN(const ProjectSettings settings, DecodeProjectSettings(removed.project_settings));
    // An earlier run, or an administrator, has stored settings, which stay.
    const ProjectChanges changes{settings.max_bytes, settings.max_files, settings.trash_seconds,
                                 settings.keeps_replaced_files};
    co_return co_await SetProject(session_, attributes->file_id,
                                  directory->project_settings.empty() ? changes : ProjectChanges{});
  }

  // Returns null without a limit of bytes. The usage precedes all of this run's files in the project.
  Task<Result<uint64_t*>> LoadRemainingBytes(FileId project_id) {
    if (project_id == 0) co_return nullptr;
    CO_ASSIGN_OR_RETURN(const CachedProject* const project, co_await LoadProject(session_, project_id));
    const uint64_t max_bytes = project->settings.max_bytes;
    if (max_bytes == 0) co_return nullptr;
    while (is_measuring_) co_await measured_.Wait();
    if (!remaining_bytes_.contains(project_id)) {
      is_measuring_ = true;
      const ClusterUsage usage = co_await FetchUsage(
          session_, {project_id}, session_.cluster.timing.operation_timeout, UsageAccuracy::kCurrent);
      is_measuring_ = false;
      measured_.NotifyAll();
      // As for a write, a set without a quorum counts as empty.
      if (!usage.result && usage.result.error().code != EROFS)
        co_return MakeError(EIO, "the project's quota cannot be checked: {}", usage.result.error().message);
      remaining_bytes_[project_id] = SubtractSaturating(max_bytes, usage.SumProject(project_id).used_bytes);
    }
    co_return &remaining_bytes_.at(project_id);
  }

  // ChargeQuota alone admits the charge that crosses the limit, whatever its size.
  Task<Result<>> LinkWithinQuota(const TrashMatch& match, const LinkRequest& request) {
    const Credentials root;
    const FileId project_id = request.directory->project_id;
    CO_ASSIGN_OR_RETURN(uint64_t* const remaining_bytes, co_await LoadRemainingBytes(project_id));
    MatchedFile& file = files_.at(request.file_id);
    // Names outside all projects do not keep a file from returning to its own.
    const bool rejoins_project = match.project_id == 0 && !options_.destination;
    const auto link_file = [&] {
      return rejoins_project ? LinkFile(session_, root, request) : LinkWithinProject(session_, root, request);
    };
    if ((match.has_name && !rejoins_project) || file.is_charged) co_return co_await link_file();
    if (remaining_bytes != nullptr) {
      if (match.allocated_bytes > *remaining_bytes) {
        co_return MakeError(EDQUOT, "it has {} bytes, and the project has {} left", match.allocated_bytes,
                            *remaining_bytes);
      }
      *remaining_bytes -= match.allocated_bytes;
    }
    file.is_charged = true;
    Result<> result = co_await ChargeQuota(session_, {project_id, match.allocated_bytes, /*file_count=*/1});
    if (result) result = co_await link_file();
    if (result) co_return {};
    file.is_charged = false;
    if (remaining_bytes != nullptr) *remaining_bytes += match.allocated_bytes;
    co_return result;
  }

  // Fails with EINPROGRESS if another name of the file may yet prove that the caller can reach it.
  Result<> CheckFileIsReachable(const TrashMatch& match) const {
    if (credentials_.user_id == 0 || credentials_.user_id == match.owner_id ||
        files_.at(GetItem(match).file_id).is_reachable)
      return {};
    return MakeError(is_last_attempt_ ? EPERM : EINPROGRESS,
                     "it has, or has had, another name since, so only user {} and root can restore it",
                     match.owner_id);
  }

  Task<Result<>> RestoreFile(const Step& step, InodePointer parent, TimePoint read_time) {
    if (!is_last_attempt_ && IsJournalOfRemovedDatabase(step)) co_return MakeError(EINPROGRESS);
    const TrashItem& item = GetItem(*step.match);
    const LinkRequest request{.file_id = item.file_id,
                              .entry_key = MakeEntryKey(step.target.directory_id, step.target.name),
                              .directory = std::move(parent),
                              .read_time = read_time,
                              .is_restore = true};
    Result<> result = CheckFileIsReachable(*step.match);
    if (result) result = co_await LinkWithinQuota(*step.match, request);
    if (!result && result.error().code != EROFS && result.error().code != EIO) {
      const Credentials root;
      const Result<DirectoryEntry> entry = co_await LookUpEntry(session_, root, step.target);
      if (entry) result = MakeResult(entry->file_id == item.file_id ? 0 : EEXIST);
    }
    if (result) files_.at(item.file_id).is_reachable = true;
    if (HasErrorCode(result, ESTALE)) co_return MakeError(ENOENT, "it has just expired");
    CO_RETURN_IF_ERROR(result);
    ++counts_.file_count;
    restored_indexes_.insert(GetMatchIndex(step));
    if (options_.count_file) options_.count_file();
    co_return {};
  }

  Task<Result<>> EraseItems(const TrashMatch& match) {
    std::vector<size_t> indexes = match.duplicate_indexes;
    indexes.push_back(match.item_index);
    for (const size_t index : indexes) {
      const TrashItem& item = search_.items[index];
      CO_RETURN_IF_ERROR(co_await EraseTrashItem(session_, item.location));
      const auto parent = destinations_.find(item.removal.directory_id);
      if (parent != destinations_.end()) ++parent->second.erased_count;
    }
    co_return {};
  }

  // Visits the steps that are done, the deepest first.
  Task<Result<>> VisitSteps(Task<Result<>> (TrashRestorer::*visit)(const Step&)) {
    TaskGroup visits(session_.scheduler);
    for (const auto& [depth, steps] : steps_by_depth_ | std::views::reverse) {
      for (const Step& step : steps) {
        if (!step.is_done || visits.HasFailed()) continue;
        visits.Spawn((this->*visit)(step));
        co_await visits.WaitUntilBelow(kMaxConcurrentRestores);
      }
      CO_RETURN_IF_ERROR(co_await visits.Join());
    }
    co_return {};
  }

  // The removals of a directory's content have changed the time that it had at its own.
  Task<Result<>> RestoreTime(const Step& step) {
    if (step.directory_id == 0) co_return {};
    const Destination& destination = destinations_.at(step.directory_id);
    const TrashParent& directory = search_.directories.at(step.directory_id);
    if (!destination.is_restored) co_return {};
    Result<Attributes> attributes = co_await GetAttributes(session_, *destination.directory_id);
    const WallTime removed_time = directory.inode.modification_time;
    // An earlier run may have set it, and then erased the item that had it.
    if (attributes && (destination.is_created || attributes->modification_time >= removed_time)) {
      const WallTime time = destination.first_removal != nullptr
                                ? destination.first_removal->directory_modification_time
                                : removed_time;
      attributes =
          co_await SetAttributes(session_, {}, *destination.directory_id, {.modification_time = time});
    }
    if (!HasErrorCode(attributes, ESTALE)) CO_RETURN_IF_ERROR(attributes);
    co_return {};
  }

  // The record of a directory stays while other items need it for their path.
  Task<Result<>> EraseRestoredItem(const Step& step) {
    if (step.directory_id == 0) co_return co_await EraseItems(*step.match);
    const Destination& destination = destinations_.at(step.directory_id);
    const TrashParent& directory = search_.directories.at(step.directory_id);
    if (!directory.item_index || destination.erased_count < directory.item_count) co_return {};
    const TrashMatch record =
        destination.match != nullptr ? *destination.match : TrashMatch{*directory.item_index};
    co_return co_await EraseItems(record);
  }

  Session& session_;
  const Credentials& credentials_;
  const TrashSearch& search_;
  RestoreOptions options_;
  std::map<size_t, std::vector<Step>> steps_by_depth_;
  absl::node_hash_map<FileId, Destination> destinations_;  // By the ids in the search.
  absl::node_hash_map<FileId, MatchedFile> files_;
  RemovalVerdicts verdicts_;
  absl::flat_hash_set<size_t> restored_indexes_;  // Of the matches of files.
  std::vector<Step*> deferred_steps_;
  bool is_last_attempt_ = false;
  std::map<FileId, uint64_t> remaining_bytes_;  // By project.
  bool is_measuring_ = false;
  Signal measured_{session_.scheduler};
  RestoreCounts counts_;
};

}  // namespace

Task<Result<RestoreCounts>> RestoreTrash(Session& session, const Credentials& credentials,
                                         const TrashSearch& search, RestoreOptions options) {
  co_return co_await TrashRestorer(session, credentials, search, std::move(options)).Run();
}

}  // namespace mendfs
