// Keeps the orphans that are open out of Table::kUnsettled, so that no sweep reads them.
#pragma once

#include <absl/container/btree_set.h>

#include "server/heal/heal_context.h"

namespace mendfs {

class OpenOrphans {
 public:
  explicit OpenOrphans(HealContext& context);
  OpenOrphans(const OpenOrphans&) = delete;
  OpenOrphans& operator=(const OpenOrphans&) = delete;
  ~OpenOrphans() { context_.open_files.handle_last_close = nullptr; }

  size_t GetCount() const { return parked_file_ids_.size(); }

  // Must precede the calls below.
  Task<> Load();
  // REQUIRES: the file is open, and its key has a row in Table::kUnsettled. A change brings that row back.
  void Park(const Key& inode_key);
  // Returns the orphans that have been closed to Table::kUnsettled, where their lifetime starts again.
  Task<> RestoreClosed();

 private:
  HealContext& context_;
  absl::btree_set<FileId> parked_file_ids_;
  absl::btree_set<FileId> closed_file_ids_;  // A subset of parked_file_ids_.
};

}  // namespace mendfs
