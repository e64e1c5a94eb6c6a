#include "client/open_files.h"

#include <ranges>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/operations/open.h"
#include "client/session.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr int kReportsPerOrphanLifetime = 20;
// Each report carries a whole bucket.
constexpr size_t kMaxRetainedFileCount = 1024;
// Within the margin of kMaxBucketFileCount.
constexpr size_t kMaxSpecialFileCount = kMaxOpenFileCount / 10;

}  // namespace

OpenFiles::OpenFiles(Session& session)
    : session_(session), state_(std::make_shared<State>(session.scheduler)) {}

void OpenFiles::State::MarkChanged(FileId file_id) {
  changed_file_ids.push_back(file_id);
  changed.NotifyAll();
}

Result<> OpenFiles::CheckLimit() const {
  if (state_->handle_counts.size() < kMaxOpenFileCount + state_->special_file_count) return {};
  return MakeError(ENFILE, "this client has {} files open, which is its limit", kMaxOpenFileCount);
}

std::shared_ptr<void> OpenFiles::Add(FileId file_id, ReportMode mode) {
  const bool is_first = state_->handle_counts[file_id]++ == 0;
  if (mode != ReportMode::kDeferred) {
    ReportIfOpen(file_id);
    // A new file is rarely opened again, and would only enlarge the next reports.
    if (mode == ReportMode::kImmediate && !session_.local_creations.contains(file_id) &&
        retention_ends_.size() < kMaxRetainedFileCount) {
      const TimePoint end_time = session_.scheduler.GetTime() + session_.cluster.timing.orphan_lifetime / 2;
      if (retention_ends_.insert_or_assign(file_id, end_time).second)
        retention_timers_.Spawn(EndRetention(file_id));
    }
  } else if (is_first) {
    state_->MarkChanged(file_id);
  }
  return {state_.get(), [state = state_, file_id](State*) {
            const auto file = state->handle_counts.find(file_id);
            if (file == state->handle_counts.end() || --file->second > 0) return;
            state->handle_counts.erase(file);
            state->MarkChanged(file_id);
          }};
}

std::shared_ptr<void> OpenFiles::AddSpecialFile(FileId file_id) {
  if (state_->special_file_count >= kMaxSpecialFileCount) return nullptr;
  ++state_->special_file_count;
  // The creation of a special file does not open it.
  const ReportMode mode =
      session_.local_creations.contains(file_id) ? ReportMode::kDeferred : ReportMode::kImmediate;
  return {state_.get(),
          [state = state_, handle = Add(file_id, mode)](State*) { --state->special_file_count; }};
}

Task<> OpenFiles::EndRetention(FileId file_id) {
  while (session_.scheduler.GetTime() < retention_ends_.at(file_id))
    co_await session_.scheduler.SleepUntil(retention_ends_.at(file_id));
  retention_ends_.erase(file_id);
  state_->MarkChanged(file_id);
}

size_t OpenFiles::GetSetIndex(FileId file_id) const {
  return session_.cluster.GetSetIndexOfKey(MakeInodeKey(file_id));
}

OpenFileReporter& OpenFiles::GetReporter(FileId file_id) {
  if (map_follower_.IsEmpty()) map_follower_.Spawn(FollowSlotMap());
  const size_t set_index = GetSetIndex(file_id);
  return reporters_.try_emplace(set_index, session_.cluster.GetSet(set_index), session_.proposer.GetId())
      .first->second;
}

std::vector<OpenFileReporter*> OpenFiles::FindReporters(FileId file_id) {
  const bool has_moved =
      session_.cluster.GetSlotMap().GetLocation(GetSlot(MakeInodeKey(file_id))).move_id > 0;
  const auto [begin, end] = has_moved ? std::pair(reporters_.begin(), reporters_.end())
                                      : reporters_.equal_range(GetSetIndex(file_id));
  std::vector<OpenFileReporter*> reporters;
  for (auto& [set_index, reporter] : std::ranges::subrange(begin, end)) {
    if (reporter.Contains(file_id)) reporters.push_back(&reporter);
  }
  return reporters;
}

Task<> OpenFiles::FollowSlotMap() {
  ClusterClient& cluster = session_.cluster;
  for (uint64_t version = cluster.GetSlotMap().GetVersion();;) {
    while (version == cluster.GetSlotMap().GetVersion()) co_await cluster.map_changed.Wait();
    session_.scheduler.SetTraceId(kNoTrace);
    for (bool is_waiting = true; is_waiting;) {
      version = cluster.GetSlotMap().GetVersion();
      is_waiting = false;
      for (auto& [set_index, reporter] : reporters_) {
        for (const FileId file_id : reporter.ListMovedFiles()) {
          CountBranch("open file reported to its new set");
          if (IsEnabled(SafetyRule::kReportFollowsSlot)) GetReporter(file_id).Insert(file_id);
          if (IsReported(file_id) || !IsEnabled(SafetyRule::kReportFollowsSlot)) {
            reporter.Erase(file_id);
          } else {
            is_waiting = true;
          }
        }
      }
      // Each pass visits all open files.
      co_await session_.scheduler.Sleep(GetMaxReportDelay() / 2);
    }
  }
}

void OpenFiles::ReportIfOpen(FileId file_id) {
  if (state_->handle_counts.contains(file_id)) GetReporter(file_id).Insert(file_id);
}

Task<> OpenFiles::ConfirmReportIfOpen(FileId file_id) {
  if (!state_->handle_counts.contains(file_id) || IsReported(file_id)) co_return;
  ReportIfOpen(file_id);
  co_await WaitUntilReported(file_id);
}

Task<Result<>> OpenFiles::RequireReport(FileId file_id) {
  if (IsReported(file_id)) co_return {};
  const Key key = MakeInodeKey(file_id);
  Retry retry(session_.cluster);
  do {
    CO_RETURN_IF_ERROR(co_await session_.cluster.WaitForQuorum(key));
    co_await WaitUntilReported(file_id);
    if (IsReported(file_id)) co_return {};
  } while (co_await retry.BackOff());
  co_return session_.cluster.GetSetOfKey(key).MakeNoQuorumError();
}

Task<Result<>> OpenFiles::RequireReportAfterChange(FileId file_id, TimePoint start_time) {
  Result<> result = co_await RequireReport(file_id);
  // After a pause, another client may have removed the file long before its report.
  if (result && session_.scheduler.GetTime() > start_time + session_.cluster.timing.round_timeout) {
    result =
        (co_await ConfirmOpen(session_, file_id, /*expects_read=*/false)).map([](const SnapshotPointer&) {});
  }
  if (result) co_return {};
  co_return MakeError(EIO, "file {:x} was created, but cannot be kept open: {}", file_id,
                      FormatError(result.error()));
}

bool OpenFiles::IsReported(FileId file_id) const {
  const auto reporter = reporters_.find(GetSetIndex(file_id));
  return reporter != reporters_.end() && reporter->second.IsReported(file_id);
}

Task<> OpenFiles::WaitUntilReported(FileId file_id) {
  for (const OpenFileReporter* previous = nullptr; !FindReporters(file_id).empty();) {
    OpenFileReporter& reporter = GetReporter(file_id);
    if (std::exchange(previous, &reporter) == &reporter) break;
    reporter.Insert(file_id);
    co_await reporter.WaitUntilReported(file_id);
  }
}

Task<> OpenFiles::ConfirmClose(FileId file_id) {
  if (state_->handle_counts.contains(file_id) || retention_ends_.contains(file_id)) co_return;
  TaskGroup erasures(session_.scheduler);
  for (OpenFileReporter* reporter : FindReporters(file_id)) erasures.Spawn(reporter->EraseAndWait(file_id));
  co_await erasures.WaitForAll();
}

Duration OpenFiles::GetMaxReportDelay() const {
  return 2 * session_.cluster.timing.orphan_lifetime / kReportsPerOrphanLifetime;
}

Task<> OpenFiles::ReportDeferredChanges() {
  std::vector<FileId> file_ids;
  while (true) {
    while (state_->changed_file_ids.empty()) co_await state_->changed.Wait();
    file_ids.clear();
    file_ids.swap(state_->changed_file_ids);
    co_await session_.scheduler.Sleep(GetMaxReportDelay() / 2);
    for (const FileId file_id : file_ids) {
      if (state_->handle_counts.contains(file_id)) {
        ReportIfOpen(file_id);
      } else if (!retention_ends_.contains(file_id)) {
        for (OpenFileReporter* reporter : FindReporters(file_id)) reporter->Erase(file_id);
      }
    }
  }
}

Task<> OpenFiles::ReleaseAll() {
  state_->handle_counts.clear();
  TaskGroup releases(session_.scheduler);
  for (auto& [set_index, reporter] : reporters_) releases.Spawn(reporter.Clear());
  co_await releases.WaitForAll();
}

}  // namespace mendfs
