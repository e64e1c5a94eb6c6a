#include "admin/repair_tree.h"

#include "base/task_group.h"
#include "client/entries.h"
#include "client/entry_update.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentChecks = 256;

struct ListedFile {
  std::string path;
  Key entry_key;  // Empty for the root.
  FileId file_id = 0;
};

// What is missing while the name still links to the file was not removed by a concurrent unlink or rmdir.
Task<Result<bool>> IsStillLinked(Session& session, const ListedFile& file) {
  if (file.entry_key.empty()) co_return true;
  CO_ASSIGN_OR_RETURN(const std::optional<Link> link, co_await ResolveEntry(session, file.entry_key, {}));
  co_return link && link->file_id == file.file_id;
}

Task<Result<>> RemoveNameIfLost(Session& session, const TreeRepairOptions& options, ListedFile file) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer inode, co_await session.reader.Read(MakeInodeKey(file.file_id)));
  if (inode->value.HasContent()) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_linked, co_await IsStillLinked(session, file));
  if (!is_linked) co_return {};
  options.report_problem(file.path, "the file is lost");
  if (options.is_dry_run) co_return {};
  co_return co_await UpdateEntry(session, file.entry_key, {},
                                 [&](Proposal& proposal, const Entry& entry) -> Result<> {
                                   if (entry.link && entry.link->file_id == file.file_id)
                                     ModifyEntry(session, proposal).link.reset();
                                   return {};
                                 });
}

// rmdir cannot commit while a guard is missing, so a restored guard always belongs to a live directory.
Task<Result<>> RestoreGuards(Session& session, const TreeRepairOptions& options,
                             const ListedFile& directory) {
  std::vector<Key> lost_keys;
  const auto check_guard = [&](Key key) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer guard, co_await session.reader.Read(key));
    if (!guard->value.HasContent()) lost_keys.push_back(std::move(key));
    co_return {};
  };
  TaskGroup checks(session.scheduler);
  for (const Key& key : MakeGuardKeys(directory.file_id)) checks.Spawn(check_guard(key));
  CO_RETURN_IF_ERROR(co_await checks.Join());
  if (lost_keys.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_linked, co_await IsStillLinked(session, directory));
  if (!is_linked) co_return {};
  options.report_problem(directory.path, "some shards of the directory are lost, with their names");
  if (options.is_dry_run) co_return {};
  for (const Key& key : lost_keys) {
    CO_RETURN_IF_ERROR(co_await session.proposer.Update(key, [](Proposal& proposal) -> Result<> {
      if (!proposal.GetValue().HasContent()) proposal.Modify().content = Guard{};
      return {};
    }));
  }
  co_return {};
}

}  // namespace

Task<Result<>> RepairTree(Session& session, const TreeRepairOptions& options) {
  std::vector<ListedFile> directories = {{.file_id = kRootId}};
  // A lost move can make a directory its own descendant.
  absl::flat_hash_set<FileId> visited_ids;
  TaskGroup checks(session.scheduler);
  while (!directories.empty()) {
    const ListedFile directory = std::move(directories.back());
    directories.pop_back();
    if (!visited_ids.insert(directory.file_id).second) continue;
    CO_RETURN_IF_ERROR(co_await RestoreGuards(session, options, directory));
    for (DirectoryCursor cursor;;) {
      CO_ASSIGN_OR_RETURN(const auto entries, co_await ReadDirectory(session, directory.file_id, cursor));
      if (entries.empty()) break;
      for (const DirectoryEntry& entry : entries) {
        const ListedFile file{directory.path + "/" + entry.name, MakeEntryKey(directory.file_id, entry.name),
                              entry.file_id};
        if (S_ISDIR(entry.type)) directories.push_back(file);
        co_await checks.WaitUntilBelow(kMaxConcurrentChecks);
        checks.Spawn(RemoveNameIfLost(session, options, file));
      }
      CO_RETURN_IF_ERROR(co_await checks.Join());
    }
  }
  co_return {};
}

}  // namespace mendfs
