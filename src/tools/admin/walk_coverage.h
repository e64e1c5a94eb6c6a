// Proves that the walks of RepairTree have seen each directory, and all of its names. A walk can miss a
// directory that a client renames meanwhile, and all below it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <vector>

#include "client/session.h"

namespace mendfs {

class WalkCoverage {
 public:
  explicit WalkCoverage(Session& session) : session_(session) {}

  // A walk has checked the directory of `link` under this name.
  void AddVisitedName(const Key& entry_key, const Link& link);
  // Returns the directories that need another walk, among those that existed at the first call.
  Task<Result<std::vector<FileId>>> ListUnverifiedDirectories();

 private:
  struct Directory {
    uint64_t link_state_hash = 0;    // Of the inode before the scans.
    std::vector<FileId> parent_ids;  // Of its scanned names.
    bool needs_walk = false;
  };

  Task<Result<>> ScanEntries(bool counts_names);

  Session& session_;
  absl::flat_hash_set<uint64_t> visited_hashes_;
  std::map<FileId, Directory> unverified_;
  bool has_listed_directories_ = false;
};

}  // namespace mendfs
