#include "client/locks/executables.h"

#include <algorithm>

#include "client/operations.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr std::string_view kScriptPrefix = "#!";
constexpr int kPollsPerReportDelay = 20;

// The id of a regular file has a shard count of 1, and no other file has its serial number. With another
// shard count it therefore names nothing, and belongs to the same set.
FileId MakeExecutionMarker(FileId file_id) { return file_id | MakeFileId(0, 2, 0); }
FileId MakeWriterMarker(FileId file_id) { return file_id | MakeFileId(0, 4, 0); }

Task<Result<bool>> IsReported(Session& session, FileId marker, UserScope scope) {
  ReplicaSet& set = session.cluster.GetSetOfKey(MakeInodeKey(marker));
  const ClientId excluded_id = scope == UserScope::kOtherClients ? session.proposer.GetId() : 0;
  Retry retry(session.cluster);
  do {
    CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
    Call call(set, CountOtherUsersRequest{excluded_id, marker});
    if (co_await call.GatherQuorum({.order = set.OrderVoters()}))
      co_return std::ranges::any_of(call.replies, [](const auto& count) { return count.value_or(0) > 0; });
  } while (co_await retry.BackOff());
  co_return set.MakeNoQuorumError();
}

Task<Result<>> WaitUntilUnreported(Session& session, FileId marker, std::string_view use, UserScope scope,
                                   Duration call_age = {}) {
  const Duration report_delay = session.open_files.GetMaxReportDelay();
  const TimePoint deadline = session.scheduler.GetTime() + 2 * report_delay - call_age;
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_reported, co_await IsReported(session, marker, scope));
    if (!is_reported) co_return {};
    if (session.scheduler.GetTime() >= deadline)
      co_return MakeError(ETXTBSY, "another client is {} the file", use);
    co_await session.scheduler.Sleep(report_delay / kPollsPerReportDelay);
  }
}

Task<Result<ExecutableUse>> ReportMarker(Session& session, FileId marker) {
  const ExecutableUse use = session.KeepOpen(marker, ReportMode::kMarker);
  CO_RETURN_IF_ERROR(co_await session.open_files.RequireReport(marker));
  co_return use;
}

}  // namespace

Task<Result<ExecutableUse>> StartExecuting(Session& session, FileId file_id, UserScope scope) {
  // An execution that is going to fail must not refuse further writers, so it waits without its marker.
  CO_RETURN_IF_ERROR(co_await WaitUntilUnreported(session, MakeWriterMarker(file_id), "writing", scope));
  // The kernel closes a script before its interpreter starts, and a marker would outlast that.
  CO_ASSIGN_OR_RETURN(const Buffer prefix, co_await Read(session, file_id, 0, kScriptPrefix.size()));
  if (prefix.GetView() == kScriptPrefix) co_return ExecutableUse();
  CO_ASSIGN_OR_RETURN(ExecutableUse use, co_await ReportMarker(session, MakeExecutionMarker(file_id)));
  CO_RETURN_IF_ERROR(co_await WaitUntilUnreported(session, MakeWriterMarker(file_id), "writing", scope));
  co_return use;
}

Task<Result<ExecutableUse>> StartWriting(Session& session, FileId file_id, UserScope scope) {
  const Duration report_delay = session.open_files.GetMaxReportDelay();
  const TimePoint deadline = session.scheduler.GetTime() + 2 * report_delay;
  while (true) {
    // A writer that waits must not delay or fail further executions, so it reports its marker only
    // afterwards.
    CO_RETURN_IF_ERROR(co_await CheckNotExecuted(session, file_id, scope));
    CO_ASSIGN_OR_RETURN(ExecutableUse use, co_await ReportMarker(session, MakeWriterMarker(file_id)));
    CO_ASSIGN_OR_RETURN(const bool is_executed,
                        co_await IsReported(session, MakeExecutionMarker(file_id), scope));
    if (!is_executed) co_return use;
    // A rebuilt replica can still have a marker whose removal the first check has seen.
    if (session.scheduler.GetTime() >= deadline)
      co_return MakeError(ETXTBSY, "another client has started to execute the file");
    use.reset();
    co_await session.scheduler.Sleep(report_delay / kPollsPerReportDelay);
  }
}

Task<Result<>> CheckNotExecuted(Session& session, FileId file_id, UserScope scope, Duration call_age) {
  return WaitUntilUnreported(session, MakeExecutionMarker(file_id), "executing", scope, call_age);
}

Task<ExecutableUse> StartWritingNewFile(Session& session, FileId file_id) {
  const ExecutableUse use = session.KeepOpen(MakeWriterMarker(file_id), ReportMode::kMarker);
  co_await session.open_files.WaitUntilReported(MakeWriterMarker(file_id));
  co_return use;
}

Task<> FinishWriting(Session& session, FileId file_id) {
  return session.open_files.ConfirmClose(MakeWriterMarker(file_id));
}

}  // namespace mendfs
