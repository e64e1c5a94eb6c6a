// Finds the names and paths of directories from their ids, by listing their parents.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>

#include "client/session.h"

namespace mendfs {

class DirectoryNames {
 public:
  explicit DirectoryNames(Session& session) : session_(session) {}

  // Both fail with ENOENT if a directory has just been moved or removed. Each parent is listed once.
  Task<Result<std::string>> FindName(FileId parent_id, FileId directory_id);
  Task<Result<std::string>> FindPath(FileId directory_id);

 private:
  Session& session_;
  absl::flat_hash_set<FileId> listed_ids_;
  absl::flat_hash_map<FileId, std::string> names_;
};

}  // namespace mendfs
