// The files that a session has open. Servers do not delete an orphan that a client has reported as open.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <map>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "client/open_file_reporter.h"
#include "mendfs/types.h"

namespace mendfs {

class Session;

enum class ReportMode : uint8_t {
  // The report stands for half of Timing::orphan_lifetime, so that the closes of a burst share their messages
  // and a further open needs none. That delays no deletion of a file that had a link at its open.
  kImmediate,
  kUnretained,  // Immediate, for a new file, which is rarely opened again.
  kMarker,      // Immediate, for a use whose end other clients wait for.
  // After a twentieth to a tenth of Timing::orphan_lifetime, so that a short use costs no message.
  kDeferred,
};

class OpenFiles {
 public:
  explicit OpenFiles(Session& session);

  // Fails with ENFILE if the session has kMaxOpenFileCount files open. Must precede an Add for a user.
  Result<> CheckLimit() const;
  // The handle may outlive the session.
  std::shared_ptr<void> Add(FileId file_id, ReportMode mode);
  // For a FIFO, socket or device, whose opens a kernel does not report. These have a limit of their own,
  // above which the result is null.
  std::shared_ptr<void> AddSpecialFile(FileId file_id);
  // Reports the file now if it is open and its report has been deferred.
  void ReportIfOpen(FileId file_id);
  // Also waits until a quorum has that report, but for at most Timing::round_timeout.
  Task<> ConfirmReportIfOpen(FileId file_id);
  // Waits until IsReported(file_id), and fails if its set has no quorum. The caller holds a handle from Add.
  Task<Result<>> RequireReport(FileId file_id);
  // The same for an open that has created the file since `start_time`, and therefore fails with EIO.
  Task<Result<>> RequireReportAfterChange(FileId file_id, TimePoint start_time);
  // The file is known to survive a silence of this client.
  bool IsReported(FileId file_id) const;
  // See OpenFileReporter.
  Task<> WaitUntilReported(FileId file_id);
  // Reports the close of a marker now, unless it has a handle. See OpenFileReporter::EraseAndWait.
  Task<> ConfirmClose(FileId file_id);
  // Of a deferred report, which includes that of the close of a marker.
  Duration GetMaxReportDelay() const;
  // Never returns.
  Task<> ReportDeferredChanges();
  // The existing handles keep nothing open afterwards.
  Task<> ReleaseAll();

 private:
  struct State {
    explicit State(Scheduler& scheduler) : changed(scheduler) {}
    void MarkChanged(FileId file_id);

    absl::flat_hash_map<FileId, size_t> handle_counts;
    size_t special_file_count = 0;
    std::vector<FileId> changed_file_ids;  // First opened or last closed.
    Signal changed;
  };

  size_t GetSetIndex(FileId file_id) const;
  // The reporter of the file's present set.
  OpenFileReporter& GetReporter(FileId file_id);
  // Those that have the file. There are several while its report follows a move.
  std::vector<OpenFileReporter*> FindReporters(FileId file_id);
  // Reports the files of moved slots to their new sets, and only then erases them at the old ones, which
  // protect them until that. Never returns.
  Task<> FollowSlotMap();

  Task<> EndRetention(FileId file_id);

  Session& session_;
  std::shared_ptr<State> state_;
  std::map<size_t, OpenFileReporter> reporters_;           // By set index.
  absl::flat_hash_map<FileId, TimePoint> retention_ends_;  // See ReportMode::kImmediate.
  TaskScope retention_timers_;
  TaskScope map_follower_;
};

}  // namespace mendfs
