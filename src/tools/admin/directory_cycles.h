// Finds directories that contain each other, as after `server recover` has reverted one of two moves.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "protocol/value.h"

namespace mendfs {

struct DirectoryLink {
  Key entry_key;
  Link link;
};

class DirectoryCycles {
 public:
  // REQUIRES: `link` names a directory.
  void AddEntry(const Key& entry_key, const Link& link);
  // Returns the entries of cycles whose subtrees cover all directories that have neither the root nor an
  // unnamed directory as an ancestor. A scan is no snapshot, so the caller must confirm that they exist at
  // the same time.
  std::vector<std::vector<DirectoryLink>> ListCycles() const;

 private:
  absl::btree_multimap<FileId, DirectoryLink> links_;  // By the id of the named directory.
};

}  // namespace mendfs
