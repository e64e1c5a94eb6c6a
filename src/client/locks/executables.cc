#include "client/locks/executables.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "rpc/map_refresher.h"
#include "rpc/redirects.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr std::string_view kScriptPrefix = "#!";
constexpr int kPollsPerReportDelay = 20;

// The id of a regular file has a shard count of 1, and no other file has its serial number. With another
// shard count it therefore names nothing, and belongs to the same set.
FileId MakeExecutionMarker(FileId file_id) { return file_id | MakeFileId(0, 2, 0); }
FileId MakeWriterMarker(FileId file_id) { return file_id | MakeFileId(0, 4, 0); }

// Merges the replies of two replicas.
Task<Result<UserCount>> CountUsers(ReplicaSet& set, CountOtherUsersRequest request) {
  const Key key = MakeInodeKey(request.file_id);
  const std::optional<Slot> slot = request.asks_previous_set ? std::nullopt : std::optional(GetSlot(key));
  Retry retry(set.GetCluster());
  do {
    CO_RETURN_IF_ERROR(co_await set.GetProber().WaitForQuorum(slot));
    if (slot && &set != &set.GetCluster().GetSetOfSlot(*slot)) co_return MakeRedirectError(set, key);
    Call call(set, request);
    if (!co_await call.GatherQuorum({.order = set.OrderVoters()})) {
      if (call.IsWrongSet()) co_return MakeRedirectError(set, key);
      continue;
    }
    UserCount merged;
    for (const std::optional<UserCount>& reply : call.replies) {
      if (!reply) continue;
      merged.client_count = std::max(merged.client_count, reply->client_count);
      merged.previous_set_index = std::max(merged.previous_set_index, reply->previous_set_index);
    }
    co_return merged;
  } while (co_await retry.BackOff());
  co_return set.MakeNoQuorumError();
}

Task<Result<bool>> IsReported(Session& session, FileId marker, UserScope scope) {
  ClusterClient& cluster = session.cluster;
  const ClientId excluded_id = scope == UserScope::kOtherClients ? session.proposer.GetId() : 0;
  const auto count_at_owner = [&] {
    return FollowRedirects(cluster, GetSlot(MakeInodeKey(marker)),
                           [&](ReplicaSet& set) { return CountUsers(set, {excluded_id, marker}); });
  };
  CO_ASSIGN_OR_RETURN(UserCount count, co_await count_at_owner());
  for (std::optional<size_t> asked_index;
       count.client_count == 0 && count.previous_set_index && count.previous_set_index != asked_index;) {
    CountBranch("marker searched at the previous set");
    asked_index = count.previous_set_index;
    co_await cluster.GetMapRefresher().FetchNow();
    if (*asked_index >= cluster.GetSetCount())
      co_return MakeError(EROFS, "the layout lacks replica set {}", *asked_index);
    if (cluster.map.IsSetRemoved(*asked_index)) break;
    CO_ASSIGN_OR_RETURN(count, co_await CountUsers(cluster.GetSet(*asked_index),
                                                   {excluded_id, marker, /*asks_previous_set=*/true}));
    // A client erases its marker at the previous set only after the owner has stored it.
    if (count.client_count == 0) {
      CO_ASSIGN_OR_RETURN(count, co_await count_at_owner());
    }
  }
  co_return count.client_count > 0;
}

// Like IsReported. The marker's client cannot erase it while the set does not answer, so that time moves
// `deadline`.
Task<Result<bool>> PollMarker(Session& session, FileId marker, UserScope scope, TimePoint& deadline) {
  const Duration report_delay = session.open_files.GetMaxReportDelay();
  const TimePoint start_time = session.scheduler.GetTime();
  const Result<bool> is_reported = co_await IsReported(session, marker, scope);
  if (const Duration duration = session.scheduler.GetTime() - start_time; duration > report_delay / 4)
    deadline += duration;
  const TimePoint recovery_time =
      session.cluster.GetSetOfKey(MakeInodeKey(marker)).GetProber().GetRecoveryTime();
  deadline = std::max(deadline, recovery_time + 2 * report_delay);
  co_return is_reported;
}

Task<Result<>> WaitUntilUnreported(Session& session, FileId marker, std::string_view use, UserScope scope,
                                   Duration call_age = {}) {
  const Duration report_delay = session.open_files.GetMaxReportDelay();
  TimePoint deadline = session.scheduler.GetTime() + 2 * report_delay - call_age;
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_reported, co_await PollMarker(session, marker, scope, deadline));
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
  TimePoint deadline = session.scheduler.GetTime() + 2 * report_delay;
  while (true) {
    // A writer that waits must not delay or fail further executions, so it reports its marker only
    // afterwards.
    CO_RETURN_IF_ERROR(co_await CheckNotExecuted(session, file_id, scope));
    CO_ASSIGN_OR_RETURN(ExecutableUse use, co_await ReportMarker(session, MakeWriterMarker(file_id)));
    CO_ASSIGN_OR_RETURN(const bool is_executed,
                        co_await PollMarker(session, MakeExecutionMarker(file_id), scope, deadline));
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
