#include "client/projects/directory_names.h"

#include "client/directory/read_directory.h"
#include "client/inodes.h"
#include "client/permissions.h"

namespace mendfs {

Task<Result<std::string>> DirectoryNames::FindName(FileId parent_id, FileId directory_id) {
  if (!names_by_parent_.contains(parent_id)) {
    absl::flat_hash_map<FileId, std::string> names;
    for (DirectoryCursor cursor; cursor.shard_index < GetShardCount(parent_id);) {
      CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                          co_await ReadDirectoryPage(session_, parent_id, cursor));
      for (DirectoryEntry& entry : entries) {
        if (S_ISDIR(entry.type)) names[entry.file_id] = std::move(entry.name);
      }
    }
    names_by_parent_[parent_id] = std::move(names);
  }
  const auto& names = names_by_parent_.at(parent_id);
  const auto name = names.find(directory_id);
  if (name == names.end())
    co_return MakeError(ENOENT, "directory {} has been moved or removed", directory_id);
  co_return name->second;
}

Task<Result<std::string>> DirectoryNames::FindPath(FileId directory_id, const Credentials& credentials) {
  std::string path;
  for (absl::flat_hash_set<FileId> visited_ids; directory_id != kRootId;) {
    const Result<InodePointer> inode = co_await ReadInode(session_, directory_id);
    if (HasErrorCode(inode, ESTALE) || !visited_ids.insert(directory_id).second)
      co_return MakeError(ENOENT, "directory {} has been moved or removed", directory_id);
    CO_RETURN_IF_ERROR(inode);
    if (credentials.user_id != 0) {
      const Result<InodePointer> parent = co_await ReadInode(session_, (*inode)->parent_id);
      if (HasErrorCode(parent, ESTALE))
        co_return MakeError(ENOENT, "directory {} has been moved", directory_id);
      CO_RETURN_IF_ERROR(parent);
      CO_RETURN_IF_ERROR(CheckPermission(credentials, **parent, R_OK | X_OK));
    }
    CO_ASSIGN_OR_RETURN(const std::string name, co_await FindName((*inode)->parent_id, directory_id));
    path.insert(0, "/" + name);
    directory_id = (*inode)->parent_id;
  }
  co_return path.empty() ? "/" : path;
}

}  // namespace mendfs
