#include "client/projects/trash_restore.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/operations/link.h"
#include "client/permissions.h"
#include "client/projects/quota.h"
#include "client/projects/settings.h"
#include "client/transaction/entries.h"
#include "protocol/stored_acl.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentRestores = 256;

// Whether nobody can reach a file in `existing` who could not reach it in `removed`.
bool IsAsPrivate(const Inode& existing, const Inode& removed) {
  constexpr uint32_t kSearchBits = S_IXGRP | S_IXOTH;
  const Result<Acl> removed_acl = LoadAcl(removed.extended_attributes, AclType::kAccess);
  const Result<Acl> existing_acl = LoadAcl(existing.extended_attributes, AclType::kAccess);
  if (!removed_acl || !existing_acl) return false;
  const auto allows_search = [](const AclEntry& entry) { return (entry.permissions & X_OK) != 0; };
  if ((removed.mode & kSearchBits) == kSearchBits && std::ranges::all_of(*removed_acl, allows_search))
    return true;
  const bool has_same_classes = existing.group_id == removed.group_id && *existing_acl == *removed_acl;
  const uint32_t allowed_bits = has_same_classes ? removed.mode : 0;
  return (existing.user_id == removed.user_id || existing.user_id == 0) &&
         (existing.mode & kSearchBits & ~allowed_bits) == 0;
}

class TrashRestorer {
 public:
  TrashRestorer(Session& session, const Credentials& credentials, const TrashSearch& search,
                RestoreOptions options)
      : session_(session), credentials_(credentials), search_(search), options_(std::move(options)) {}

  Task<Result<RestoreCounts>> Run() {
    PlanSteps();
    for (auto& [depth, steps] : steps_by_depth_) CO_RETURN_IF_ERROR(co_await RunSteps(steps));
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
    const Removal* first_removal = nullptr;  // Of the matches in it.
    size_t erased_count = 0;
  };

  const TrashItem& GetItem(const TrashMatch& match) const { return search_.items[match.item_index]; }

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

  void PlanSteps() {
    for (const TrashMatch& match : search_.matches) {
      const TrashItem& item = GetItem(match);
      const Removal& removal = item.removal;
      PlanDirectory(removal.directory_id);
      const Removal*& first_removal = destinations_[removal.directory_id].first_removal;
      if (first_removal == nullptr) first_removal = &removal;
      if (S_ISDIR(item.type)) {
        PlanDirectory(removal.file_id);
        destinations_[removal.file_id].match = &match;
      } else {
        steps_by_depth_[search_.directories.at(removal.directory_id).depth + 1].push_back(
            {removal.directory_id, removal.name, removal.clock, &match});
      }
    }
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
    for (Step& step : steps) {
      const Result<> result = co_await RunStep(step);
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
          EEXIST, "a directory that more users can enter has its name now; rename that one, or use --to");
    }
    destination.directory_id = attributes->file_id;
    // Reads do not change the access time.
    destination.is_restored = directory->access_time == removed.access_time;
    if (!destination.is_restored || removed.project_settings.empty() || options_.destination) co_return {};
    CO_ASSIGN_OR_RETURN(const ProjectSettings settings, DecodeProjectSettings(removed.project_settings));
    // An earlier run has stored the settings, which may have been changed since.
    const ProjectChanges changes{settings.max_bytes, settings.max_files, settings.trash_seconds,
                                 settings.keeps_replaced_files};
    co_return co_await SetProject(session_, attributes->file_id,
                                  directory->project_settings.empty() ? changes : ProjectChanges{});
  }

  Task<Result<>> RestoreFile(const Step& step, InodePointer parent, TimePoint read_time) {
    const TrashItem& item = GetItem(*step.match);
    Result<> result =
        co_await ChargeQuota(session_, {parent->project_id, step.match->size, /*file_count=*/1});
    const LinkRequest request{.file_id = item.file_id,
                              .entry_key = MakeEntryKey(step.target.directory_id, step.target.name),
                              .directory = std::move(parent),
                              .read_time = read_time,
                              .is_restore = true};
    const Credentials root;
    if (result) result = co_await LinkFile(session_, root, request);
    if (HasErrorCode(result, EEXIST) || HasErrorCode(result, EDQUOT)) {
      const Result<DirectoryEntry> entry = co_await LookUpEntry(session_, root, step.target);
      if (entry) result = MakeResult(entry->file_id == item.file_id ? 0 : EEXIST);
    }
    if (HasErrorCode(result, ESTALE)) co_return MakeError(ENOENT, "it has just expired");
    CO_RETURN_IF_ERROR(result);
    ++counts_.file_count;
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
  RestoreCounts counts_;
};

}  // namespace

Task<Result<RestoreCounts>> RestoreTrash(Session& session, const Credentials& credentials,
                                         const TrashSearch& search, RestoreOptions options) {
  co_return co_await TrashRestorer(session, credentials, search, std::move(options)).Run();
}

}  // namespace mendfs
