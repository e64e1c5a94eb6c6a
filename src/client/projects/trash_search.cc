#include "client/projects/trash_search.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <filesystem>

#include "base/saturating.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/permissions.h"
#include "client/projects/directory_names.h"
#include "client/projects/registry.h"
#include "client/transaction/entries.h"
#include "client/transaction/settle.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentTrashReads = 256;

Result<std::vector<std::string>> SplitTrashPath(const std::string& path) {
  if (path.empty()) return MakeError(ENOENT, "the path is empty");
  if (path.size() > kMaxPathBytes)
    return MakeError(ENAMETOOLONG, "the path has {} bytes, and the limit is {}", path.size(), kMaxPathBytes);
  std::vector<std::string> names;
  for (const std::filesystem::path& name :
       std::filesystem::path("/" + path).lexically_normal().relative_path()) {
    if (name.empty()) continue;
    RETURN_IF_ERROR(CheckName(name.native()));
    names.push_back(name);
  }
  return names;
}

class TrashSearcher {
 public:
  TrashSearcher(Session& session, const Credentials& credentials, TrashQuery query)
      : session_(session), credentials_(credentials), query_(std::move(query)) {}

  Task<Result<TrashSearch>> Run() {
    CO_ASSIGN_OR_RETURN(names_, SplitTrashPath(query_.path));
    search_.depth = names_.size();
    CO_RETURN_IF_ERROR(co_await AddPathDirectories());
    search_.has_min_time = query_.min_time.has_value();
    listing_clock_ = session_.cluster.clock.Tick();
    CO_RETURN_IF_ERROR(co_await LoadItems());
    CO_RETURN_IF_ERROR(co_await CorrectTimes());
    CO_RETURN_IF_ERROR(co_await LoadParents());
    // Now with the removed directories.
    CO_RETURN_IF_ERROR(co_await AddPathDirectories());
    CO_RETURN_IF_ERROR(co_await SelectMatches());
    CO_RETURN_IF_ERROR(co_await CheckMatches());
    co_return std::move(search_);
  }

 private:
  // Any directory that the search has read.
  struct Ancestor {
    FileId parent_id = 0;
    std::string name;  // Empty while it is unknown.
    Inode inode;
    bool is_removed = false;
    std::optional<size_t> item_index;
    bool is_unknown = false;
  };

  // The newest one of a directory.
  struct DirectoryRecord {
    size_t item_index = 0;
    std::unique_ptr<Removal> late_removal;  // Replaces `item_index` for a record that the listing has missed.
  };

  // A directory whose record has expired, or that was removed while the trash was off. Only root sees its
  // items.
  static Ancestor MakeUnknownAncestor(FileId directory_id, FileId parent_id) {
    return {parent_id,
            fmt::format("removed-directory-{}", directory_id),
            {.mode = S_IFDIR | S_IRWXU},
            true,
            std::nullopt,
            true};
  }

  Task<Result<>> LoadAncestor(FileId directory_id, FileId fallback_parent_id) {
    if (ancestors_.contains(directory_id)) co_return {};
    Result<InodePointer> inode = co_await ReadInode(session_, directory_id);
    if (!inode && inode.error().code != ESTALE) co_return tl::unexpected(inode.error());
    const auto record = records_.find(directory_id);
    const Removal* removal = record != records_.end() ? &GetRemoval(record->second) : nullptr;
    bool is_live = inode && !(*inode)->link_ids.empty();
    if (is_live && removal != nullptr) {
      CO_ASSIGN_OR_RETURN(inode, co_await ReadSettledInode(*removal));
      is_live = *inode != nullptr && !(*inode)->link_ids.empty();
    }
    Ancestor ancestor = MakeUnknownAncestor(directory_id, fallback_parent_id);
    if (is_live) {
      ancestor = {.parent_id = (*inode)->parent_id, .inode = **inode};
    } else if (removal != nullptr) {
      CO_ASSIGN_OR_RETURN(const Value value, Decode<Value>(removal->removed_directory));
      if (const Inode* removed = value.FindInode())
        ancestor = {removal->directory_id, removal->name, *removed, true};
      if (!ancestor.is_unknown && !record->second.late_removal)
        ancestor.item_index = record->second.item_index;
    } else if (const auto copy = root_ancestors_.find(directory_id); copy != root_ancestors_.end()) {
      CO_ASSIGN_OR_RETURN(const Value value, Decode<Value>(copy->second.directory));
      if (const Inode* removed = value.FindInode())
        ancestor = {removed->parent_id, copy->second.name, *removed, true};
    }
    ancestors_.try_emplace(directory_id, std::move(ancestor));
    co_return {};
  }

  const Removal& GetRemoval(const DirectoryRecord& record) const {
    return record.late_removal ? *record.late_removal : search_.items[record.item_index].removal;
  }

  void AddRecord(DirectoryRecord record) {
    const Removal& removal = GetRemoval(record);
    const FileId directory_id = removal.file_id;
    const auto known = records_.find(directory_id);
    if (known != records_.end() && GetRemoval(known->second).clock >= removal.clock) return;
    for (const RootAncestor& ancestor : removal.ancestors) root_ancestors_[ancestor.directory_id] = ancestor;
    records_[directory_id] = std::move(record);
  }

  TrashCursor MakeCursor(Clock min_clock) const {
    std::vector<FileId> directory_ids;
    directory_ids.reserve(project_ids_.size());
    for (const auto& project : project_ids_) directory_ids.push_back(project.first);
    return {session_, directory_ids, kMaxBatchCount / 4, min_clock};
  }

  // Of the directories that have been removed since the previous listing began.
  Task<Result<>> LoadLateRecords() {
    // A record's clock precedes its creation.
    const Clock min_clock = SubtractSaturating(std::exchange(listing_clock_, session_.cluster.clock.Tick()),
                                               session_.cluster.timing.operation_timeout.count());
    for (TrashCursor cursor = MakeCursor(min_clock);;) {
      CO_ASSIGN_OR_RETURN(std::optional<TrashItem> item, co_await cursor.ReadItem());
      if (!item) co_return {};
      if (S_ISDIR(item->type))
        AddRecord({.late_removal = std::make_unique<Removal>(std::move(item->removal))});
    }
  }

  // Returns null if the file is deleted. Its links include the effect of the removal, if that has committed.
  Task<Result<InodePointer>> ReadSettledInode(const Removal& removal) {
    CO_RETURN_IF_ERROR(co_await SettleKey(session_, MakeEntryKey(removal.directory_id, removal.name)));
    co_return co_await ReadInodeWithoutLease(removal.file_id);
  }

  Task<Result<InodePointer>> ReadInodeWithoutLease(FileId file_id) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session_.reader.Read(MakeInodeKey(file_id)));
    co_return InodePointer(snapshot, snapshot->value.FindInode());
  }

  void AddDirectory(FileId directory_id, FileId parent_id, const std::string& name) {
    const Ancestor& ancestor = ancestors_.at(directory_id);
    TrashParent directory{parent_id, name};
    directory.inode = ancestor.inode;
    directory.is_removed = ancestor.is_removed;
    directory.item_index = ancestor.item_index;
    directory.is_readable = true;
    if (parent_id != 0) {
      const TrashParent& parent = search_.directories.at(parent_id);
      directory.path = parent.path + "/" + name;
      directory.depth = parent.depth + 1;
      directory.is_readable = parent.is_readable;
    }
    directory.is_readable &=
        CheckPermission(credentials_, directory.inode, directory.depth < search_.depth ? X_OK : R_OK | X_OK)
            .has_value();
    search_.directories.try_emplace(directory_id, std::move(directory));
  }

  // Returns the directory that the name leads to now, or 0.
  Task<Result<FileId>> LookUpDirectory(FileId parent_id, const std::string& name, bool follows_symlink) {
    const Credentials root;
    Location location{parent_id, name};
    Result<DirectoryEntry> entry = co_await LookUpEntry(session_, root, location);
    if (entry && S_ISLNK(entry->type) && follows_symlink) {
      const std::string path = search_.directories.at(parent_id).path + "/" + name;
      CO_ASSIGN_OR_RETURN(location,
                          co_await ResolvePath(session_, credentials_, path, /*follows_last=*/true));
      entry = co_await LookUpEntry(session_, root, location);
    }
    if (!entry && entry.error().code != ENOENT) co_return tl::unexpected(entry.error());
    co_return entry&& S_ISDIR(entry->type) ? entry->file_id : 0;
  }

  // Adds each directory, removed or not, whose path is the searched one or a prefix of it.
  Task<Result<>> AddPathDirectories() {
    search_.directories.clear();
    outside_ids_.clear();
    CO_RETURN_IF_ERROR(co_await LoadAncestor(kRootId, 0));
    AddDirectory(kRootId, 0, "");
    std::vector<FileId> parent_ids{kRootId};
    for (size_t index = 0; index < names_.size(); ++index) {
      std::vector<FileId> child_ids;
      for (const FileId parent_id : parent_ids) {
        std::vector<FileId> ids = removed_ids_by_name_[{parent_id, names_[index]}];
        if (!ancestors_.at(parent_id).is_removed) {
          CO_ASSIGN_OR_RETURN(const FileId id,
                              co_await LookUpDirectory(parent_id, names_[index], index + 1 < names_.size()));
          if (id != 0) ids.push_back(id);
        }
        for (const FileId id : ids) {
          CO_RETURN_IF_ERROR(co_await LoadAncestor(id, parent_id));
          // A symbolic link may lead back to an earlier directory of the path.
          if (search_.directories.contains(id))
            co_return MakeError(ELOOP, "the path passes a directory twice");
          AddDirectory(id, parent_id, names_[index]);
          child_ids.push_back(id);
        }
      }
      parent_ids = std::move(child_ids);
    }
    co_return {};
  }

  // Returns whether the directory is at or below the searched path, and then adds it with its ancestors.
  Task<Result<bool>> AddIfBelowPath(FileId directory_id) {
    Retry retry(session_.cluster);
    do {
      const Result<bool> result = co_await TryAddIfBelowPath(directory_id);
      if (!HasErrorCode(result, ENOENT)) co_return result;
    } while (co_await retry.BackOff());
    co_return MakeError(EAGAIN, "directories kept moving during the search; try again");
  }

  // For a directory that its parent no longer lists.
  Task<Result<>> ReloadAncestor(FileId directory_id) {
    CountBranch("directory changed during a search of the trash");
    const FileId parent_id = ancestors_.at(directory_id).parent_id;
    ancestors_.erase(directory_id);
    directory_names_.ForgetListing(parent_id);
    CO_RETURN_IF_ERROR(co_await LoadLateRecords());
    co_return co_await LoadAncestor(directory_id, parent_id);
  }

  // Fails with ENOENT if a directory has been moved or removed since it was loaded.
  Task<Result<bool>> TryAddIfBelowPath(FileId directory_id) {
    std::vector<FileId> chain;
    FileId id = directory_id;
    // The marks also end a cycle, which concurrent moves can show.
    while (!search_.directories.contains(id) && outside_ids_.insert(id).second) {
      CO_RETURN_IF_ERROR(co_await LoadAncestor(id, kRootId));
      chain.push_back(id);
      id = ancestors_.at(id).parent_id;
    }
    const auto known = search_.directories.find(id);
    if (known == search_.directories.end() || known->second.depth < search_.depth) co_return false;
    for (; !chain.empty(); chain.pop_back()) {
      Ancestor& ancestor = ancestors_.at(chain.back());
      if (ancestor.name.empty()) {
        const Result<std::string> name = co_await directory_names_.FindName(ancestor.parent_id, chain.back());
        if (HasErrorCode(name, ENOENT)) {
          for (const FileId chain_id : chain) outside_ids_.erase(chain_id);
          CO_RETURN_IF_ERROR(co_await ReloadAncestor(chain.back()));
        }
        CO_ASSIGN_OR_RETURN(ancestor.name, name);
      }
      AddDirectory(chain.back(), ancestor.parent_id, ancestor.name);
    }
    co_return true;
  }

  // The path of a removed root is known only from its own trash. Directories can leave a project that has
  // ended.
  Task<Result<bool>> MayHaveMatches(FileId project_id) {
    const Result<InodePointer> root = co_await ReadInode(session_, project_id);
    if (HasErrorCode(root, ESTALE) ||
        (root && ((*root)->link_ids.empty() || !IsProjectRoot(project_id, **root))))
      co_return true;
    CO_RETURN_IF_ERROR(root);
    const auto is_in_project = [&](const auto& directory) {
      return directory.first == project_id || directory.second.inode.project_id == project_id;
    };
    if (std::ranges::any_of(search_.directories, is_in_project)) co_return true;
    co_return co_await AddIfBelowPath(project_id);
  }

  Task<Result<>> LoadItems() {
    CO_ASSIGN_OR_RETURN(const std::vector<RegisteredProject> projects,
                        co_await ListRegisteredProjects(session_));
    for (const auto& [project_id, trash_directory_id] : projects) {
      CO_ASSIGN_OR_RETURN(const bool is_needed, co_await MayHaveMatches(project_id));
      if (is_needed) project_ids_[trash_directory_id] = project_id;
    }
    for (TrashCursor cursor = MakeCursor(0);;) {
      CO_ASSIGN_OR_RETURN(std::optional<TrashItem> item, co_await cursor.ReadItem());
      if (!item) co_return {};
      if (item->removal.is_pin) continue;
      search_.items.push_back(std::move(*item));
      if (S_ISDIR(search_.items.back().type)) AddRecord({search_.items.size() - 1});
    }
  }

  // This host's wall clock is the reference, as it is for the caller's times.
  Task<Result<>> CorrectTimes() {
    if (search_.items.empty()) co_return {};
    CO_ASSIGN_OR_RETURN(KeeperState uptime, co_await ReadKeeperState(session_));
    const Clock clock = session_.cluster.clock.Tick();
    const WallTime time = session_.scheduler.GetWallTime();
    uptime.AddUptime({clock, time, clock, time});
    const Duration tolerance = session_.cluster.timing.max_clock_skew;
    for (TrashItem& item : search_.items)
      item.time = uptime.CorrectWallTime(item.removal.clock, item.time, tolerance);
    co_return {};
  }

  // Of the directories that are unknown.
  FileId GetFallbackParentId(const TrashItem& item, FileId directory_id) const {
    const FileId project_id = project_ids_.at(item.location.directory_id);
    return project_id != directory_id && project_id != item.removal.file_id ? project_id : kRootId;
  }

  Task<Result<>> LoadParents() {
    absl::btree_map<FileId, FileId> fallback_parent_ids;
    for (const TrashItem& item : search_.items) {
      const Removal& removal = item.removal;
      fallback_parent_ids.try_emplace(removal.directory_id, GetFallbackParentId(item, removal.directory_id));
      if (S_ISDIR(item.type)) fallback_parent_ids.try_emplace(removal.file_id, removal.directory_id);
    }
    CO_RETURN_IF_ERROR(co_await LoadAncestors(fallback_parent_ids));
    if (absl::erase_if(ancestors_, [](const auto& item) { return item.second.is_unknown; }) > 0) {
      CO_RETURN_IF_ERROR(co_await LoadLateRecords());
      CO_RETURN_IF_ERROR(co_await LoadAncestors(fallback_parent_ids));
    }
    absl::flat_hash_set<FileId> visited_ids;
    for (const auto& item : fallback_parent_ids)
      CO_RETURN_IF_ERROR(co_await IndexRemovedChain(item.first, visited_ids));
    co_return {};
  }

  Task<Result<>> LoadAncestors(const absl::btree_map<FileId, FileId>& fallback_parent_ids) {
    TaskGroup reads(session_.scheduler);
    for (const auto& [directory_id, parent_id] : fallback_parent_ids) {
      co_await reads.WaitUntilBelow(kMaxConcurrentTrashReads);
      if (reads.HasFailed()) break;
      reads.Spawn(LoadAncestor(directory_id, parent_id));
    }
    co_return co_await reads.Join();
  }

  // Indexes the removed directories from `directory_id` up to a live one. Every such chain must reach one, so
  // a cycle of assumed or outdated parents is cut, and attached to the root.
  Task<Result<>> IndexRemovedChain(FileId directory_id, absl::flat_hash_set<FileId>& visited_ids) {
    std::vector<FileId> chain;
    for (; visited_ids.insert(directory_id).second; directory_id = ancestors_.at(directory_id).parent_id) {
      CO_RETURN_IF_ERROR(co_await LoadAncestor(directory_id, kRootId));
      if (!ancestors_.at(directory_id).is_removed) break;
      chain.push_back(directory_id);
    }
    if (const auto cycle = std::ranges::find(chain, directory_id); cycle != chain.end()) {
      const auto unknown =
          std::find_if(cycle, chain.end(), [&](FileId id) { return ancestors_.at(id).is_unknown; });
      const FileId cut_id = unknown != chain.end() ? *unknown : chain.back();
      ancestors_.at(cut_id) = MakeUnknownAncestor(cut_id, kRootId);
    }
    for (const FileId id : chain) {
      const Ancestor& ancestor = ancestors_.at(id);
      removed_ids_by_name_[{ancestor.parent_id, ancestor.name}].push_back(id);
    }
    co_return {};
  }

  Task<Result<bool>> IsMatch(const TrashItem& item) {
    const Removal& removal = item.removal;
    CO_ASSIGN_OR_RETURN(const bool is_below_path, co_await AddIfBelowPath(removal.directory_id));
    const auto parent = search_.directories.find(removal.directory_id);
    if (parent == search_.directories.end()) co_return false;
    ++parent->second.item_count;
    const bool is_at_path = parent->second.depth + 1 == search_.depth && removal.name == names_.back();
    if (!(is_below_path || is_at_path) || !parent->second.is_readable) co_return false;
    if (S_ISDIR(item.type)) {
      // An attempt that has not committed may have left a record with an earlier path.
      const Ancestor& removed = ancestors_.at(removal.file_id);
      if (!removed.item_index || removed.parent_id != removal.directory_id || removed.name != removal.name)
        co_return false;
      CO_ASSIGN_OR_RETURN(const bool is_added, co_await AddIfBelowPath(removal.file_id));
      if (!is_added) co_return false;
    }
    co_return item.time >= query_.min_time.value_or(item.time) &&
        item.time <= query_.max_time.value_or(item.time);
  }

  // Several attempts to remove one link leave several items, of which the last has taken effect.
  Task<Result<>> SelectMatches() {
    absl::flat_hash_map<std::tuple<FileId, Clock, ProposerId>, size_t> match_indexes;
    for (size_t index = search_.items.size(); index-- > 0;) {
      const TrashItem& item = search_.items[index];
      CO_ASSIGN_OR_RETURN(const bool is_match, co_await IsMatch(item));
      if (!is_match) continue;
      const OperationId link_id = S_ISDIR(item.type) ? OperationId() : item.removal.link_id;
      const auto [match, is_new] = match_indexes.try_emplace(
          std::tuple(item.removal.file_id, link_id.clock, link_id.proposer), search_.matches.size());
      if (is_new) {
        search_.matches.push_back({index});
      } else {
        search_.matches[match->second].duplicate_indexes.push_back(index);
      }
    }
    std::ranges::reverse(search_.matches);
    co_return {};
  }

  // Marks the match for erasure unless its removal has committed.
  Task<Result<>> CheckMatch(TrashMatch& match) {
    const Removal& removal = search_.items[match.item_index].removal;
    if (!removal.removed_directory.empty()) {
      match.owner_id = ancestors_.at(removal.file_id).inode.user_id;
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(InodePointer inode, co_await ReadInodeWithoutLease(removal.file_id));
    const auto has_removed_link = [&] {
      return inode != nullptr && std::ranges::count(inode->link_ids, removal.link_id) > 0 &&
             IsEnabled(SafetyRule::kTrashHidesFailedRemovals);
    };
    if (has_removed_link()) {
      CO_ASSIGN_OR_RETURN(inode, co_await ReadSettledInode(removal));
    }
    if (inode == nullptr || inode->link_ids.empty() || has_removed_link()) {
      match.item_index = SIZE_MAX;
    } else {
      match.size = inode->size;
      match.owner_id = inode->user_id;
      match.allocated_bytes = inode->GetAllocatedBytes();
      match.has_name = inode->CountNames() > 0;
      match.modification_time = inode->modification_time;
      match.project_id = inode->project_id;
      match.change_clock = inode->change_clock;
    }
    co_return {};
  }

  Task<Result<>> CheckMatches() {
    TaskGroup reads(session_.scheduler);
    for (TrashMatch& match : search_.matches) {
      co_await reads.WaitUntilBelow(kMaxConcurrentTrashReads);
      if (reads.HasFailed()) break;
      reads.Spawn(CheckMatch(match));
    }
    CO_RETURN_IF_ERROR(co_await reads.Join());
    std::erase_if(search_.matches, [](const TrashMatch& match) { return match.item_index == SIZE_MAX; });
    co_return {};
  }

  Session& session_;
  const Credentials& credentials_;
  TrashQuery query_;
  std::vector<std::string> names_;
  TrashSearch search_;
  DirectoryNames directory_names_{session_};
  absl::btree_map<FileId, FileId> project_ids_;  // By the trash directories that are read.
  Clock listing_clock_ = 0;                      // At the start of the latest listing.
  absl::node_hash_map<FileId, DirectoryRecord> records_;
  absl::flat_hash_map<FileId, RootAncestor> root_ancestors_;
  absl::flat_hash_map<std::pair<FileId, std::string>, std::vector<FileId>> removed_ids_by_name_;
  absl::node_hash_map<FileId, Ancestor> ancestors_;
  absl::flat_hash_set<FileId> outside_ids_;  // Unless they are in TrashSearch::directories.
};

}  // namespace

std::string TrashSearch::GetPath(const TrashMatch& match) const {
  const Removal& removal = items[match.item_index].removal;
  return directories.at(removal.directory_id).path + "/" + removal.name;
}

Task<Result<TrashSearch>> SearchTrash(Session& session, const Credentials& credentials, TrashQuery query) {
  co_return co_await TrashSearcher(session, credentials, std::move(query)).Run();
}

}  // namespace mendfs
