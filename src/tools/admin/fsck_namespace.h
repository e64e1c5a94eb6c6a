// Checks that entries, inodes and guards form one tree, from records that arrive in any order.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "protocol/value.h"
#include "tools/admin/fsck_findings.h"
#include "tools/admin/link_balance.h"

namespace mendfs {

class NamespaceChecker {
 public:
  // Checks all directories, and the other files that are suspect in `suspects`. Without it, only the balance
  // covers those. With `ignores_writes`, a finding outlasts the writes to its file, and also its renames if
  // one hides the name from every pass.
  NamespaceChecker(const LinkBalance* suspects, bool ignores_writes)
      : suspects_(suspects), ignores_writes_(ignores_writes) {}

  void AddRecord(const Key& key, const Version& version, const Value& value);
  // REQUIRES: every record of the cluster has been added.
  void ReportProblems(FsckFindings& findings) const;
  LinkBalance TakeBalance() { return std::move(balance_); }

 private:
  struct FileSummary {
    uint64_t state_hash = 0;
    uint32_t link_hash = 0;  // Each link is added by its entry and subtracted by its inode.
    uint16_t entry_count = 0;
    uint16_t link_id_count = 0;
    bool has_inode = false;
  };

  struct DirectorySummary {
    FileId recorded_parent_id = 0;  // By the inode.
    FileId actual_parent_id = 0;    // The directory that has the entry.
    uint32_t guard_count = 0;
    bool has_entries = false;
  };

  bool IsSuspect(FileId file_id) const { return suspects_ != nullptr && suspects_->IsSuspect(file_id); }
  void AddInode(FileId file_id, uint64_t state_hash, const Inode& inode);
  void AddLink(FileId directory_id, uint64_t state_hash, const Link& link);
  bool IsOwnAncestor(FileId directory_id) const;
  void ReportDirectoryProblems(FileId directory_id, const DirectorySummary& directory,
                               FsckFindings& findings) const;

  const LinkBalance* suspects_;
  bool ignores_writes_;
  LinkBalance balance_;
  absl::btree_map<FileId, FileSummary> files_;
  absl::btree_map<FileId, DirectorySummary> directories_;
};

}  // namespace mendfs
