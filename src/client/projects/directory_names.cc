#include "client/projects/directory_names.h"

#include "client/directory/read_directory.h"
#include "client/inodes.h"

namespace mendfs {

Task<Result<std::string>> DirectoryNames::FindName(FileId parent_id, FileId directory_id) {
  if (!listed_ids_.contains(parent_id)) {
    for (DirectoryCursor cursor; cursor.shard_index < GetShardCount(parent_id);) {
      CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                          co_await ReadDirectoryPage(session_, parent_id, cursor));
      for (DirectoryEntry& entry : entries) {
        if (S_ISDIR(entry.type)) names_[entry.file_id] = std::move(entry.name);
      }
    }
    listed_ids_.insert(parent_id);
  }
  const auto name = names_.find(directory_id);
  if (name == names_.end())
    co_return MakeError(ENOENT, "directory {} has been moved or removed", directory_id);
  co_return name->second;
}

Task<Result<std::string>> DirectoryNames::FindPath(FileId directory_id) {
  std::string path;
  for (absl::flat_hash_set<FileId> visited_ids; directory_id != kRootId;) {
    const Result<InodePointer> inode = co_await ReadInode(session_, directory_id);
    if (HasErrorCode(inode, ESTALE) || !visited_ids.insert(directory_id).second)
      co_return MakeError(ENOENT, "directory {} has been moved or removed", directory_id);
    CO_RETURN_IF_ERROR(inode);
    CO_ASSIGN_OR_RETURN(const std::string name, co_await FindName((*inode)->parent_id, directory_id));
    path.insert(0, "/" + name);
    directory_id = (*inode)->parent_id;
  }
  co_return path.empty() ? "/" : path;
}

}  // namespace mendfs
