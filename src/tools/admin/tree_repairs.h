// The checks and repairs that RepairTree applies to one name.
#pragma once

#include <string>
#include <string_view>

#include "tools/admin/repair_tree.h"

namespace mendfs {

struct ListedFile {
  std::string path;
  Key entry_key;  // Empty for the root.
  Link link;
};

// Each repair first confirms its finding with a sequence of reads that no concurrent operation explains.
class TreeRepairs {
 public:
  TreeRepairs(Session& session, const TreeRepairOptions& options) : session_(session), options_(options) {}

  // Removes the name if its inode is lost, and adds its link to an inode that lacks it.
  Task<Result<>> RepairLink(const ListedFile& file);
  Task<Result<>> RestoreGuards(const ListedFile& directory);
  Task<Result<>> RestoreParent(const ListedFile& directory);
  // Removes one of two names that hold the same link, and leaves the other one in `kept`. A file keeps the
  // newer name, unless that is /lost+found/FILE_ID. A directory keeps the name in `kept`, because the other
  // one may be inside it.
  Task<Result<>> RemoveDuplicateName(ListedFile& kept, ListedFile other);

 private:
  Task<Result<SnapshotPointer>> ReadSettled(Key key);
  Task<Result<bool>> IsStillLinked(const ListedFile& file);
  Task<Result<>> RemoveName(const ListedFile& file);

  Session& session_;
  const TreeRepairOptions& options_;
};

}  // namespace mendfs
