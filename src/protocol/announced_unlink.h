// What the replicas of an inode know of a rename that may remove its last link.
#pragma once

#include "protocol/keys.h"

namespace mendfs {

// A rename onto the entry `commit_key` is about to displace the last link of an inode. It is also a stored
// row.
struct AnnouncedUnlink {
  Key inode_key;
  OperationId link_id;
  Key commit_key;
  Clock commit_clock = 0;  // Of the rename's operation id.

  bool IsValid() const {
    return IsValidKey(inode_key) && GetKind(inode_key) == KeyKind::kInode && IsCanonicalKey(inode_key) &&
           IsValidKey(commit_key) && GetKind(commit_key) == KeyKind::kEntry && IsCanonicalKey(commit_key) &&
           commit_clock <= kMaxClock;
  }
};

}  // namespace mendfs
