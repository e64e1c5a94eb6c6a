// After a change of a file's bytes, makes the other mounts that have it open update their kernel's copy.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/expiring_map.h"
#include "register/proposer.h"

namespace mendfs {

class PageRecalls {
 public:
  PageRecalls(ClusterClient& cluster, Proposer& proposer);

  // Must follow each applied change. Sends nothing unless its accept has shown another client's page lease.
  void StartRecall(FileId file_id);
  // Waits for the file's recalls that have started. A holder may save pages before it confirms one, and may
  // recall this client's lease meanwhile, so the caller must not block an update of its own node.
  Task<> WaitForRecalls(FileId file_id);

  // If set, a change returns without WaitForRecalls, which the session's owner then calls.
  bool defers_waits = false;

 private:
  void RecordAccept(const Key& key, Version version, const AcceptReplies& replies);
  Task<> RecallPages(RecallPagesRequest request);

  ClusterClient& cluster_;
  Proposer& proposer_;
  ExpiringMap<Version> leased_versions_;  // By inode key: the latest accept, if it has met a lease.
  absl::flat_hash_map<FileId, CompletionSignal*> latest_recalls_;
  TaskScope tasks_;
};

}  // namespace mendfs
