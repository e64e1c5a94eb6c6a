// Stores the summaries that shards publish in the inodes of their directories, with one accept for each
// batch.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "server/heal/heal_context.h"

namespace mendfs {

class SummaryWriter {
 public:
  explicit SummaryWriter(HealContext& context) : context_(context) {}

  // Fails with kBusy unless every update is stored.
  Task<Outcome<EmptyReply>> WriteSummaries(const PublishSummariesRequest& request);

 private:
  struct Batch {
    explicit Batch(Scheduler& scheduler) : finished(scheduler) {}

    std::vector<ShardStamp> stamps;
    std::optional<bool> is_stored;
    Signal finished;
  };

  Task<> WriteBatch(FileId directory_id, std::shared_ptr<Batch> batch);

  HealContext& context_;
  std::map<FileId, std::shared_ptr<Batch>> open_batches_;  // Those that still take updates.
  TaskScope writes_;
};

}  // namespace mendfs
