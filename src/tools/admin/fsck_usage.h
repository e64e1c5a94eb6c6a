// Checks the usage that each replica reports against the inodes of a scan, and that the files in a project's
// tree count towards it.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "client/session.h"
#include "protocol/usage_messages.h"
#include "tools/admin/fsck_findings.h"

namespace mendfs {

class UsageChecker {
 public:
  void AddRecord(size_t set_index, const Key& key, const Version& version, const Value& value);
  // Sends nothing in a cluster without projects. REQUIRES: every record of the cluster has been added.
  Task<Result<>> ReportProblems(Session& session, FsckFindings& findings);

 private:
  using CountsByUser = std::map<uint32_t, UsageCounts>;

  struct Project {
    uint64_t state_hash = 0;  // Of its inodes, orphans included.
    bool is_labeling = false;
    FileId trash_directory_id = 0;
    std::map<size_t, CountsByUser> counts_by_set;
    uint64_t single_name_count = 0;  // Of its files with one name.
  };

  struct Directory {
    FileId project_id = 0;
    FileId parent_id = 0;          // 0 if it has no linked inode.
    uint64_t file_name_count = 0;  // Of its entries that link to no directory.
    uint64_t state_hash = 0;       // Of those entries.
  };

  void AddInode(size_t set_index, FileId file_id, const Version& version, const Inode& inode);
  Task<Result<>> CheckReplica(ReplicaSet& set, size_t replica_index, FsckFindings& findings);
  bool IsLabeling(FileId project_id) const;
  void CheckLabels(FsckFindings& findings) const;
  void CheckRegistry(FsckFindings& findings) const;

  FileId registry_id_ = 0;
  std::map<FileId, Project> projects_;
  absl::btree_map<FileId, Directory> directories_;
  uint64_t shared_name_count_ = 0;  // Of all files with several names, which may span projects.
  bool has_unfinished_removal_ = false;
};

}  // namespace mendfs
