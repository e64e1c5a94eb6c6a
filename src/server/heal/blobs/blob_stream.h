// Copies a large backlog of blobs in the disk order of its sources. A *run* starts at a missing blob, and
// continues along one source's disk while it finds others. It only speeds up the audits, which decide what
// is missing, so it has no durable state. See journal/blob-stream.md.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "base/task_group.h"
#include "server/heal/blobs/window_installer.h"

namespace mendfs {

// The server need not vote, or be a current member.
struct BlobSource {
  ReplicaSet* set = nullptr;
  size_t replica_index = 0;
};

struct BlobStreamScope {
  std::vector<BlobSource> sources;
  InodeFilter key_filter;  // Optional. Runs copy only the files that it accepts.
};

class BlobStream {
 public:
  // The sources are the two peers at first.
  BlobStream(HealContext& context, BlobCopier& copier);

  // Cancels the current runs. The sets must stay valid until the next call.
  void SetScope(BlobStreamScope scope);
  // True if the backlog is large, and the latest runs were worthwhile.
  bool IsInUse() const;
  // Returns once each of these blobs of the file `key` is present, or no run is likely to copy it.
  // REQUIRES: the caller has pinned their rows.
  Task<> WaitForBlobs(const Key& key, std::span<const BlobId> blob_ids);
  CopiedPageCache& GetCopiedPages() { return pages_; }

  // Receives the results of WindowInstaller::FinishFiles. The run waits for it.
  std::function<Task<>(Key key)> audit_copied_file;

 private:
  struct Source {
    BlobSource server;
    bool is_running = false;
    uint64_t run_count = 0;
    TimePoint call_start_time = kNoDeadline;  // Of the call for which the run waits.
    TimePoint backoff_end_time = TimePoint::min();
    int failure_count = 0;  // Of consecutive runs that were not worthwhile.
    size_t transfer_bytes = 0;
  };

  struct MissingBlob : AutoUnlinkHook {
    MissingBlob(const BlobPrefix& prefix, size_t source_count) : prefix(prefix), run_numbers(source_count) {}

    const BlobPrefix& prefix;
    std::vector<uint64_t> run_numbers;  // For each source, of the run that started at this blob, or 0.
  };

  bool CanStartRun(const Source& source) const;
  bool IsMakingProgress(const Source& source) const;
  bool HasOwnRun(const MissingBlob& blob) const;
  bool IsLikelyToArrive(const MissingBlob& blob) const;
  MissingBlob& DrawBySize(std::span<MissingBlob* const> blobs);
  void StartRuns();
  // `stored_prefix` is the part of the first blob that this replica has.
  Task<> Run(Source& source, BlobPrefix stored_prefix);
  // Returns the bytes that the run has saved, compared with reads by key.
  Task<int64_t> CopyWindows(Source& source, BlobPrefix stored_prefix);
  // Returns false if the run should end.
  Task<bool> CopyWindow(Source& source, const BlobWindowListing& listing, WindowInstaller& installer,
                        std::span<const uint32_t> indexes);
  Task<Result<std::vector<BlobBytes>>> FetchBlobs(Source& source, const BlobWindowListing& listing,
                                                  std::span<const uint32_t> indexes, bool is_last);
  Task<> HoldUntilDurable(DiskPermit permit);

  Replica& replica_;
  Scheduler& scheduler_;
  BlobCopier& copier_;
  InodeFilter key_filter_;
  CopiedPageCache pages_{scheduler_, replica_.timing.operation_timeout};
  std::deque<Source> sources_;
  IntrusiveList<MissingBlob> missing_blobs_;  // One for each waiting call of WaitForBlobs.
  Signal run_ended_{scheduler_};
  TaskScope writes_;
  TaskScope runs_;
};

}  // namespace mendfs
