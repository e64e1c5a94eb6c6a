#include "fuse/name_races.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <vector>

#include "client/transaction/commit.h"
#include "client/transaction/entries.h"
#include "client/transaction/settle.h"
#include "fuse/caller/thread_credentials.h"
#include "rpc/retry.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kSystemCallPollInterval = 100us;
// From the first lookup of a repeated call to its request, which ends the wait sooner.
constexpr Duration kRetryTimeout = 1h;
// From the reply with ESTALE. No request of the unknown threads shows that the call has ended.
constexpr Duration kUnknownThreadRetryTimeout = 1s;

#ifdef SYS_rename
constexpr std::array<int64_t, 5> kNameChangeCalls{SYS_rename, SYS_renameat, SYS_renameat2, SYS_rmdir,
                                                  SYS_unlinkat};
#else
constexpr std::array<int64_t, 3> kNameChangeCalls{SYS_renameat, SYS_renameat2, SYS_unlinkat};
#endif

const LookupRecord* FindOwnLookup(const Request& request, const NodeLocation& location) {
  if (request.GetThreadId() == LeaseExport::kUnknownThreadId) return nullptr;
  return request.GetThreadHistory().FindLookup(location);
}

bool IsRetryPending(const Request& request, const NodeLocation& target) {
  auto& deadlines = request.GetThreadHistory().retry_deadlines;
  absl::erase_if(deadlines, [now = request.adapter.scheduler.GetTime()](const auto& each) {
    return each.second <= now;
  });
  return deadlines.contains(target);
}

void ExpectRetry(const Request& request, const NodeLocation& target) {
  const bool is_thread_known = request.GetThreadId() != LeaseExport::kUnknownThreadId;
  request.GetThreadHistory().retry_deadlines[target] =
      request.adapter.scheduler.GetTime() + (is_thread_known ? kRetryTimeout : kUnknownThreadRetryTimeout);
}

void ForgetRetries(const Request& request) {
  ThreadHistory& history = request.GetThreadHistory();
  history.retry_deadlines.clear();
  history.awaited_retry_target = {};
}

// Only the guard shows a removal that has not been settled. Fails with EAGAIN after it has decided an intent.
Task<Result<bool>> IsDirectoryRemoved(Session& session, FileId directory_id) {
  const Key guard_key = MakeGuardKeys(directory_id).front();
  CO_ASSIGN_OR_RETURN(const SnapshotPointer guard, co_await session.reader.Read(guard_key));
  if (!guard->value.intent) co_return !guard->value.HasContent();
  CO_RETURN_IF_ERROR(
      co_await ResolveIntent(session, guard_key, *guard->value.intent, FencePolicy::kWaitForOwner));
  co_return MakeError(EAGAIN);
}

// Fails with kIsDisplacementRefused if one of `directory_ids` still exists, apart from `displaced_id`.
Task<Result<>> EraseRemovedDirectories(Session& session, std::vector<FileId>& directory_ids,
                                       FileId displaced_id) {
  for (const FileId file_id : std::vector(directory_ids)) {
    if (file_id == displaced_id) continue;
    CO_ASSIGN_OR_RETURN(const bool is_removed, co_await RetryWhile(session.cluster, EAGAIN, [&] {
                          return IsDirectoryRemoved(session, file_id);
                        }));
    if (!is_removed) co_return MakeError(kIsDisplacementRefused);
    std::erase(directory_ids, file_id);
  }
  co_return {};
}

}  // namespace

Task<std::optional<bool>> IsChangingName(Request& request) {
  Scheduler& scheduler = request.adapter.scheduler;
  const TimePoint deadline = scheduler.GetTime() + request.session.cluster.timing.permission_check_delay;
  SystemCall call = ReadSystemCall(request.GetThreadId());
  while (call.is_running && scheduler.GetTime() < deadline) {
    co_await scheduler.Sleep(kSystemCallPollInterval);
    call = ReadSystemCall(request.GetThreadId());
  }
  if (!call.number) co_return std::nullopt;
  co_return std::ranges::count(kNameChangeCalls, *call.number) > 0;
}

Task<bool> MayHideLostSource(Request& request, LookupRecord source, FoundLink found) {
  const NodeTable& nodes = request.adapter.nodes;
  if (request.GetThreadId() == LeaseExport::kUnknownThreadId ||
      nodes.GetFileId(source.link.node_id) != found.file_id ||
      nodes.GetChangeCount(source.location.parent_id) != source.parent_change_count)
    co_return false;
  const Key source_key = MakeEntryKey(nodes.GetFileId(source.location.parent_id), source.name);
  if (!(co_await IsChangingName(request)).value_or(true)) co_return false;
  if (source.link.link_id == found.link_id) co_return true;
  const Result<std::optional<Link>> link = co_await ResolveEntry(request.session, source_key, {});
  co_return !link || !*link || (*link)->id != source.link.link_id;
}

void RecordTargetLookup(const Request& request, const NodeLocation& location) {
  if (request.GetThreadHistory().awaited_retry_target != location) return;
  request.GetThreadHistory().awaited_retry_target = {};
  ExpectRetry(request, location);
}

Task<bool> IsRetriedTarget(Request& request, NodeLocation location) {
  if (!IsRetryPending(request, location)) co_return false;
  const bool is_retry = (co_await IsChangingName(request)).value_or(true);
  if (!is_retry) ForgetRetries(request);
  co_return is_retry;
}

void RecordFailedLookup(const Request& request, const NodeLocation& location) {
  // Only the target of a rename may be absent.
  if (request.GetThreadId() != LeaseExport::kUnknownThreadId && !IsRetryPending(request, location))
    ForgetRetries(request);
}

NodeLink FindKernelLink(const Request& request, const NodeLocation& location) {
  const NodeTable& nodes = request.adapter.nodes;
  const LookupRecord* lookup = FindOwnLookup(request, location);
  const bool is_current =
      lookup != nullptr && nodes.GetChangeCount(location.parent_id) == lookup->parent_change_count;
  return nodes.FindKernelLink(location, is_current ? lookup->link : NodeLink());
}

Task<Result<bool>> ChangeTarget(Request& request, NodeLocation target,
                                absl::FunctionRef<Task<Result<>>()> change) {
  NodeTable& nodes = request.adapter.nodes;
  const bool is_retry = IsRetryPending(request, target);
  const bool is_thread_known = request.GetThreadId() != LeaseExport::kUnknownThreadId;
  std::optional<NodeId> looked_up_id;
  if (const LookupRecord* lookup = FindOwnLookup(request, target)) looked_up_id = lookup->link.node_id;
  // Unknown threads share their history, so each of their lookups of the target has got a private alias.
  if (is_retry && !is_thread_known) looked_up_id = 0;
  std::vector<FileId> directory_ids = nodes.ListDirectories(target, looked_up_id);
  request.GetThreadHistory().ForgetLookups();
  if (is_thread_known) ForgetRetries(request);
  Result<> result;
  // Each repetition has fewer directories.
  while (result) {
    request.caller.SetTargetDirectories(directory_ids);
    result = co_await change();
    // This may have been another thread's call, behind which the repeated one waits in the kernel.
    if (result && is_retry && !is_thread_known) ExpectRetry(request, target);
    if (!HasErrorCode(result, kIsDisplacementRefused)) co_return result.map([] { return true; });
    result = MarkNotApplied(
        co_await EraseRemovedDirectories(request.session, directory_ids, request.caller.GetDisplacedId()));
  }
  if (!HasErrorCode(result, kIsDisplacementRefused)) co_return tl::unexpected(result.error());
  nodes.ForgetDirectories(target, request.caller.GetDisplacedId());
  if (is_retry)
    co_return MakeError(EBUSY, "other clients have moved the target directory twice during the call");
  ExpectRetry(request, target);
  if (is_thread_known) request.GetThreadHistory().awaited_retry_target = target;
  fuse_reply_err(request.handle, ESTALE);
  co_return false;
}

}  // namespace mendfs::fuse
