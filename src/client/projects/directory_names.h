// Finds the names and paths of directories from their ids, by listing their parents.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>

#include "client/credentials.h"
#include "client/session.h"

namespace mendfs {

class DirectoryNames {
 public:
  explicit DirectoryNames(Session& session) : session_(session) {}

  // Both fail with ENOENT if a directory has just been moved or removed. Each parent is listed once.
  Task<Result<std::string>> FindName(FileId parent_id, FileId directory_id);
  // Fails with EACCES unless the caller may list all ancestors.
  Task<Result<std::string>> FindPath(FileId directory_id, const Credentials& credentials);
  void ForgetListing(FileId parent_id) { names_by_parent_.erase(parent_id); }

 private:
  Session& session_;
  absl::flat_hash_map<FileId, absl::flat_hash_map<FileId, std::string>> names_by_parent_;
};

}  // namespace mendfs
