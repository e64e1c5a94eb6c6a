// Settles this session's committed changes in the background, in batches. It is only an accelerator:
// servers settle whatever it drops or fails to finish.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "base/scheduler.h"
#include "base/task.h"
#include "protocol/value.h"

namespace mendfs {

class Session;

class SettleQueue {
 public:
  explicit SettleQueue(Session& session);

  void AddReceipt(const Key& commit_key, Receipt receipt);
  // Gives a write and a rename time to do the work of the creation first.
  void AddCreation(FileId file_id);
  // Settles a queued creation with the next batch.
  void ExpediteCreation(FileId file_id);

  // A queued receipt changes the attributes of this file, or is stored in this directory.
  bool Affects(FileId file_id) const { return receipt_counts_.contains(file_id); }
  // False only if Affects(file_id) has been false since `start_time`.
  bool MayHaveAffected(FileId file_id, TimePoint start_time) const;
  // Settles the receipts that are queued now and affect the file.
  Task<> Flush(FileId file_id);
  Task<> Drain();
  Task<> Run();

 private:
  // Of one set.
  struct DueCreations {
    std::deque<FileId> file_ids;
    size_t worker_count = 0;
  };

  void StartBatch(TimePoint creation_deadline);
  size_t GetCreationWorkerLimit() const;
  Task<> SettleDueCreations(DueCreations& due);
  Task<> SettleReceiptsOfKey(Key commit_key, std::vector<Receipt> receipts);
  Task<> SettleCreation(FileId file_id);
  void CountReceipts(FileId file_id, int change);
  void CountForFiles(const Receipt& receipt, int change);

  Session& session_;
  std::map<Key, std::vector<Receipt>> receipts_;
  std::deque<std::pair<TimePoint, FileId>> creations_;
  std::map<size_t, DueCreations> due_creations_;  // By set index.
  absl::flat_hash_map<FileId, int> receipt_counts_;
  // By the hash of a file id: when Affects last became false.
  std::vector<TimePoint> finish_times_;
  size_t unfinished_count_ = 0;
  Signal work_added_;
  Signal work_finished_;
  TaskScope tasks_;
};

}  // namespace mendfs
