// Corrects the stamps in the summaries of directories. Servers publish a shard only
// when it changes, so a summary stays wrong after the set of the inode or of a shard has returned to an older
// state.
#pragma once

#include <vector>

#include "tools/admin/tree_repairs.h"

namespace mendfs {

class SummaryRepairs {
 public:
  SummaryRepairs(Session& session, const TreeRepairOptions& options) : session_(session), options_(options) {}

  // Notes the directory if its summary differs from its shards.
  Task<Result<>> CheckDirectory(const ListedFile& directory);
  // Corrects the differences that are unchanged after the servers have had time to publish.
  Task<Result<>> RepairDifferences();

 private:
  struct Difference {
    ShardState stored;
    ShardStamp actual;

    bool operator==(const Difference&) const = default;
  };

  Task<Result<std::vector<Difference>>> FindDifferences(FileId directory_id);

  Session& session_;
  const TreeRepairOptions& options_;
  std::vector<std::pair<ListedFile, std::vector<Difference>>> suspects_;
};

}  // namespace mendfs
