// The page leases that keep a cache outside the session, the kernel's pages and sizes, current.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>

#include "client/session.h"

namespace mendfs {

class PageLeases {
 public:
  // `update_cache` makes the cache reflect all changes of the file that were chosen before the call. It is
  // repeated after an error other than ESTALE.
  PageLeases(Session& session, std::function<Task<Result<>>(FileId)> update_cache);
  PageLeases(const PageLeases&) = delete;
  PageLeases& operator=(const PageLeases&) = delete;
  // REQUIRES: no result of AcquireLease exists.
  ~PageLeases();

  // While the result exists, each change that a later read of the inode misses causes an update. The request
  // needs no reply, because it precedes that read, or the release of its lease, on each connection.
  [[nodiscard]] std::shared_ptr<void> AcquireLease(FileId file_id);
  // Updates the cache in the background after `delay`, if the file is then leased.
  void ScheduleUpdate(FileId file_id, Duration delay = {});

 private:
  struct Lease {
    FileId file_id = 0;
    std::array<Version, kReplicaCount> recalled_versions;  // By replica index.
    Version cached_version;                                // The cache has nothing older.
    bool needs_update = false;
    bool is_updating = false;
    size_t handle_count = 0;
    TaskScope timers;
  };

  struct ReplicaState {
    bool is_monitored = false;
    bool needs_check = false;
  };

  struct SetState {
    std::map<FileId, std::shared_ptr<Lease>> leases;
    uint64_t checksum = 0;  // See CheckPageLeasesRequest.
    size_t update_count = 0;
    std::array<ReplicaState, kReplicaCount> replicas;
  };

  size_t GetSetIndex(FileId file_id) const;
  std::shared_ptr<Lease> FindLease(FileId file_id);
  void ReportChange(FileId file_id, PageLeaseChange change);
  void HandleRecall(size_t replica_index, const Key& key, Version version);
  void ConfirmRecall(size_t replica_index, FileId file_id, Version version);
  void StartUpdate(FileId file_id);
  Task<> StartUpdateAfter(FileId file_id, Duration delay);
  Task<> UpdateCache(std::shared_ptr<Lease> lease);
  // Restores the leases that the replica has lost. Returns once the set has none.
  Task<> MonitorReplica(size_t set_index, size_t replica_index);
  Task<> RestoreLeases(SetState& state, Channel& channel);

  Session& session_;
  std::function<Task<Result<>>(FileId)> update_cache_;
  std::map<size_t, SetState> sets_;  // By set index.
  Signal update_finished_{session_.scheduler};
  TaskScope tasks_;
};

}  // namespace mendfs
