#include "fuse/page_cache/page_reads.h"

#include <absl/container/flat_hash_set.h>
#include <sys/syscall.h>

#include <utility>
#include <vector>

#include "fuse/caller/caller_fences.h"
#include "fuse/caller/thread_credentials.h"
#include "fuse/page_cache/mapped_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/page_access.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kSignalPollInterval = 100ms;
constexpr Duration kPageRetryInterval = 500ms;

// sendfile and splice wait for a page, not for its request. Unlike a page fault, they may fail.
Task<bool> IsCallerSplicing(Request& request) {
  const Result<SystemCall> call =
      co_await request.adapter.call_inspector.ReadSystemCall(request.GetThreadId());
  co_return call && (call->number == SYS_sendfile || call->number == SYS_splice);
}

Task<> DetectInterruptedSplice(Request& request) {
  for (bool was_pending = false; !request.has_pending_signal;) {
    co_await request.adapter.scheduler.Sleep(kSignalPollInterval);
    // Another thread may be about to take a signal that is pending only once.
    const bool is_pending = HasPendingSignal(request.GetThreadId());
    if (std::exchange(was_pending, is_pending) && is_pending)
      request.has_pending_signal = co_await IsCallerSplicing(request);
  }
}

// Shared memory is exempt from fences, so that its users get errors instead of SIGBUS: the loss of its
// mapping lock fails their stores to it, and their calls on the files that it guards.
bool IsSharedMemory(Adapter& adapter, NodeId node_id) {
  return !adapter.session.file_locks.MakeFence(MakeMappingCaller(adapter, node_id)).grants.empty();
}

// All processes of the mount use a page without a request, so it depends on all their locks on the file.
LockFence MakePageFence(Adapter& adapter, NodeId node_id) {
  return IsSharedMemory(adapter, node_id)
             ? LockFence()
             : adapter.session.file_locks.MakeFileFence(adapter.nodes.GetFileId(node_id));
}

// A page also depends on the mapping locks of each process that has locked its file.
Task<Result<>> CheckGuardsOfLockOwners(Request& request, NodeId node_id, FileInfo info) {
  const FileId file_id = request.GetFileId(node_id);
  FileLocks& locks = request.session.file_locks;
  absl::flat_hash_set<uint64_t> owner_ids;
  locks.MakeOwnerFence(
      file_id, [&](uint64_t owner_id, uint32_t /*process_id*/) { return owner_ids.insert(owner_id).second; });
  std::vector<LockGuard> guards;
  if (!owner_ids.empty()) {
    guards = locks.ListGuards(
        file_id, [&](uint64_t owner_id, uint32_t /*process_id*/) { return owner_ids.contains(owner_id); });
  }
  if (request.GetNode(node_id).is_wal)
    std::ranges::move(ListLockGuards(request, file_id, info), std::back_inserter(guards));
  std::erase_if(guards, [](const LockGuard& guard) { return !guard.is_mapping; });
  co_return co_await CheckLockGuards(request.adapter, std::move(guards));
}

Task<Result<>> TryServePageRead(Request& request, NodeId node_id, FileInfo info, ByteRange range,
                                const KernelPages::PendingRead& pending_read) {
  Adapter& adapter = request.adapter;
  const FileId file_id = request.GetFileId(node_id);
  Buffer bytes;
  bool is_stale_size_kept = false;
  const auto read_pages = [&]() -> Task<Result<ContentVersion>> {
    ContentVersion version;
    CO_ASSIGN_OR_RETURN(
        bytes, co_await ReadPages(adapter, node_id, range, MakePageFence(adapter, node_id), version));
    CO_RETURN_IF_ERROR(co_await CheckGuardsOfLockOwners(request, node_id, info));
    if (!IsSharedMemory(adapter, node_id))
      CO_RETURN_IF_ERROR(co_await CheckGuardsOfPages(request, node_id, version));
    // A short reply lowers i_size unless a notification has followed the request. sendfile would then copy
    // zeros up to the old size. The kernel repeats a failed readahead with a new request.
    is_stale_size_kept = version.size < range.end &&
                         version.size < GetKernelSizes(request.GetNode(node_id)).max &&
                         pending_read.MayHaveMetRecall() && co_await IsCallerSplicing(request);
    co_return version;
  };
  CO_RETURN_IF_ERROR(co_await adapter.page_leases.ReadUnderLease(file_id, read_pages));
  if (is_stale_size_kept) co_return MakeError(EINTR);
  const std::string_view view = bytes.GetView();
  fuse_reply_buf(request.handle, view.data(), view.size());
  co_return {};
}

}  // namespace

Task<Result<>> ServePageRead(Request& request, NodeId node_id, FileInfo info, ByteRange range) {
  Adapter& adapter = request.adapter;
  const KernelPages::PendingRead pending_read(adapter.kernel_pages, node_id, range);
  request.ignores_caught_signals = true;
  TaskScope signal_detection;
  if (request.session.cluster.timing.WaitsForOutages())
    signal_detection.Spawn(DetectInterruptedSplice(request));
  const ReplicaSet& set = GetSetOfNode(adapter, node_id);
  while (true) {
    const Result<> result = co_await TryServePageRead(request, node_id, info, range, pending_read);
    const bool is_transient = HasErrorCode(result, EROFS) || HasErrorCode(result, EBUSY) ||
                              (HasErrorCode(result, EIO) && !set.HasQuorum());
    if (!is_transient || adapter.is_stopping || set.IsMisconfigured() || request.call.PollInterrupt() ||
        co_await IsCallerSplicing(request))
      co_return result;
    request.LogError(MakeError(EIO, "a page fault waits: {}", result.error().message).value());
    co_await adapter.scheduler.Sleep(kPageRetryInterval);
    request.call.retry_budget.spent_time = {};
  }
}

}  // namespace mendfs::fuse
