// Keeps the three replicas of one set informed of the files that this client has open there.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "base/task.h"
#include "protocol/open_file_messages.h"
#include "rpc/replica_set.h"

namespace mendfs {

class OpenFileReporter {
 public:
  OpenFileReporter(ReplicaSet& set, ClientId client_id);

  // Both do nothing if the file is already in that state.
  void Insert(FileId file_id);
  void Erase(FileId file_id);
  bool Contains(FileId file_id) const { return insertion_versions_.contains(file_id); }
  // The files that the slot map assigns to other sets.
  std::vector<FileId> ListMovedFiles() const;
  // Two replicas have stored a version of its bucket that has the file.
  bool IsReported(FileId file_id) const;
  // Waits until IsReported(file_id) or its slot has moved, but for at most Timing::round_timeout.
  Task<> WaitUntilReported(FileId file_id);
  // Waits until two replicas have the result of Erase, but for at most Timing::round_timeout.
  Task<> EraseAndWait(FileId file_id);
  // Erases all files, and waits until two replicas know, but for at most Timing::round_timeout.
  Task<> Clear();

 private:
  struct Bucket {
    uint64_t version = 0;
    absl::btree_set<FileId> file_ids;
  };

  std::optional<uint8_t> FindBucket(FileId file_id) const;
  bool HasMoved(FileId file_id) const;
  void MarkChanged(Bucket& bucket);
  // Exempts the report of that version from pacing. Returns the deadline of the wait.
  TimePoint StartWait(uint8_t bucket_index, uint64_t version);
  bool HasFiles() const;
  bool IsVersionStored(uint8_t bucket_index, uint64_t version) const;
  bool IsStoredByQuorum() const;
  bool LacksAwaitedVersion(const BucketVersions& versions) const;
  bool IsCallWaiting() const;
  // Forgets the versions that another replica had confirmed before a recovery that the new reply knows of.
  void ForgetLostReports(size_t replica_index, const RecoveryCounts& counts);
  Task<> ReportToReplica(size_t replica_index);

  ReplicaSet& set_;
  Scheduler& scheduler_;
  ClientId client_id_;
  uint64_t sequence_ = 0;
  std::array<Bucket, kOpenFileBucketCount> buckets_;
  absl::flat_hash_map<FileId, uint64_t> insertion_versions_;  // The first bucket version with each file.
  std::array<BucketVersions, kReplicaCount> stored_versions_{};
  RecoveryCounts stored_recovery_counts_{};     // Each from the latest reply of the replica that it counts.
  BucketVersions awaited_versions_{};           // The highest versions that WaitUntilReported has waited for.
  TimePoint wait_deadline_ = TimePoint::min();  // Of the latest WaitUntilReported.
  Signal wait_started_{scheduler_};
  Signal changed_{scheduler_};
  Signal stored_{scheduler_};
  TaskScope tasks_;
};

}  // namespace mendfs
