#include "fuse/page_cache/page_reads.h"

#include <absl/container/flat_hash_set.h>
#include <sys/syscall.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "fuse/caller/caller_fences.h"
#include "fuse/caller/thread_credentials.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/isolated_nodes.h"
#include "fuse/page_cache/mapped_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/page_access.h"
#include "fuse/page_cache/reloads.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kSignalPollInterval = 100ms;
constexpr Duration kPageRetryInterval = 500ms;
constexpr Duration kSizePollInterval = 2ms;
// The kernel applies no size during a fallocate, which may wait for the READ's pages.
constexpr int kMaxSizePollCount = 2500;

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

// All processes of the mount use a page without a request, so it depends on all their locks on the file. The
// bytes with which a holder has opened the file show it nothing from after an eviction, unless a store can
// change the page. Must follow the read of `version`.
Task<Result<>> CheckLocksOfPages(Adapter& adapter, NodeId node_id, ContentVersion version) {
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  const auto is_exempt = [&](uint64_t handle) {
    const auto file = adapter.open_files.GetStates().find(handle);
    if (file == adapter.open_files.GetStates().end()) return false;
    return IsIsolatedFrom(adapter, handle, node_id) ||
           ((writers == nullptr || !writers->may_be_mapped) && file->second.opened_version == version);
  };
  std::vector<LockGuard> guards;
  const LockFence fence = adapter.session.file_locks.MakeFileFence(file_id, is_exempt);
  guards.reserve(fence.grants.size());
  for (const std::shared_ptr<LockGrant>& grant : fence.grants) guards.push_back({file_id, grant});
  return CheckLockGuards(adapter, std::move(guards));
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

Task<Result<>> WaitForPageTruncation(Adapter& adapter, NodeId node_id, uint64_t size) {
  const TimePoint deadline =
      adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
  while (IsTruncatingPageBelow(adapter.nodes.GetState(node_id), size)) {
    // The reload may wait for this page. The kernel repeats a failed readahead.
    if (adapter.scheduler.GetTime() >= deadline) co_return MakeError(EINTR);
    co_await adapter.node_progress.Wait(deadline);
  }
  co_return {};
}

// The caller must check i_size again.
Task<Result<>> TryLowerSize(Request& request, NodeId node_id, uint64_t size,
                            PageLeases::RecallDelay recall_delay, PageLeases::Turn turn) {
  const NodeState& node = request.GetNode(node_id);
  Result<> result = MakeError(EAGAIN);
  if (!node.is_lowering_size && !HasUnappliedReplyAbove(request.adapter, node, size)) {
    KeepTurnForLowering(request.adapter, node_id, std::exchange(turn, nullptr));
    result = co_await LowerSizeBesideRead(request, node_id, size, recall_delay);
  }
  turn.reset();
  if (HasErrorCode(result, EPERM)) {
    co_return MakeError(EIO,
                        "cannot lower the kernel's size of file {} to {}, because neither the mount point "
                        "nor a descriptor of the caller leads to it; call fstat and repeat the call",
                        request.GetFileId(node_id), size);
  }
  if (!HasErrorCode(result, EAGAIN)) co_return result;
  co_await request.adapter.scheduler.Sleep(kSizePollInterval);
  co_return {};
}

// The kernel pads a short reply with zeros, which sendfile copies up to i_size. That reply lowers i_size only
// if nothing has changed the kernel's attributes since the request began, so i_size must be low enough
// before.
Task<Result<Buffer>> TryReadLeasedPages(Request& request, NodeId node_id, FileInfo info, ByteRange range) {
  Adapter& adapter = request.adapter;
  const FileId file_id = request.GetFileId(node_id);
  const NodeState& node = request.GetNode(node_id);
  Buffer bytes;
  const auto read_pages = [&](const PageLeases::Attempt& attempt) -> Task<Result<ContentVersion>> {
    PageLeases::RecallDelay recall_delay;
    PageLeases::Turn turn = attempt.TakeTurn();
    ContentVersion version;
    for (int count = 0; count < kMaxSizePollCount; ++count) {
      if (turn == nullptr) {
        recall_delay.reset();
        CO_ASSIGN_OR_RETURN(turn, co_await WaitForReadTurn(adapter, node_id, &attempt));
      }
      const SnapshotPointer snapshot = adapter.page_leases.FindLeasedSnapshot(file_id);
      if (count == 0 || snapshot == nullptr || GetContentVersion(*snapshot->value.FindInode()) != version) {
        SnapshotPointer read_snapshot;
        CO_ASSIGN_OR_RETURN(bytes, co_await ReadPages(adapter, node_id, range, read_snapshot, attempt));
        version = GetContentVersion(*read_snapshot->value.FindInode());
        const ContentVersion write_version = GetWriteVersion(*read_snapshot->value.FindInode());
        CO_RETURN_IF_ERROR(co_await CheckGuardsOfLockOwners(request, node_id, info));
        if (!IsSharedMemory(adapter, node_id)) {
          CO_RETURN_IF_ERROR(co_await CheckLocksOfPages(adapter, node_id, write_version));
          CO_RETURN_IF_ERROR(co_await CheckGuardsOfPages(request, node_id, write_version));
          CO_RETURN_IF_ERROR(CheckNoLocalSuccessor(adapter, node_id));
        }
      }
      const uint64_t end_offset = std::min(range.end, version.size);
      if (IsTruncatingPageBelow(node, end_offset)) {
        turn.reset();
        CO_RETURN_IF_ERROR(co_await WaitForPageTruncation(adapter, node_id, end_offset));
        continue;
      }
      if (version.size >= range.end || !MayExceedSize(adapter, node, version.size)) co_return version;
      recall_delay = attempt.TryDelayRecall(version);
      if (recall_delay == nullptr) co_return version;  // The read is repeated.
      CO_RETURN_IF_ERROR(
          co_await TryLowerSize(request, node_id, version.size, recall_delay, std::exchange(turn, nullptr)));
    }
    co_return MakeError(EIO, "the kernel keeps a size above that of file {}; call fstat and repeat the call",
                        file_id);
  };
  CO_RETURN_IF_ERROR(co_await adapter.page_leases.ReadUnderLease(
      file_id, read_pages, [&] { return WaitForReadTurn(adapter, node_id); }));
  co_return bytes;
}

// The caller must not suspend before it starts the reply. An invalidation then waits for the pages.
Task<Result<Buffer>> ReadLeasedPages(Request& request, NodeId node_id, FileInfo info, ByteRange range) {
  Adapter& adapter = request.adapter;
  const KernelPages::PendingRead pending_read(adapter.kernel_pages, node_id, range);
  request.ignores_caught_signals = true;
  TaskScope signal_detection;
  if (request.session.cluster.timing.WaitsForOutages())
    signal_detection.Spawn(DetectInterruptedSplice(request));
  const Key key = MakeInodeKey(adapter.nodes.GetFileId(node_id));
  while (true) {
    const Result<Buffer> result = co_await TryReadLeasedPages(request, node_id, info, range);
    const ReplicaSet& set = request.session.cluster.GetSetOfKey(key);
    const bool is_transient = HasErrorCode(result, EROFS) || HasErrorCode(result, EBUSY) ||
                              (HasErrorCode(result, EIO) && !request.session.cluster.IsKeyAvailable(key));
    if (!is_transient || adapter.is_stopping || set.IsMisconfigured() || request.call.PollInterrupt() ||
        co_await IsCallerSplicing(request))
      co_return result;
    request.LogError(MakeError(EIO, "a page fault waits: {}", result.error().message).value());
    co_await adapter.scheduler.Sleep(kPageRetryInterval);
    request.call.retry_budget.spent_time = {};
  }
}

}  // namespace

Task<Result<>> ServePageRead(Request& request, NodeId node_id, FileInfo info, ByteRange range) {
  const NodeState& node = request.GetNode(node_id);
  if (node.IsOutdated()) co_return co_await ServeOutdatedPageRead(request, node_id, range);
  const Result<Buffer> bytes = co_await ReadLeasedPages(request, node_id, info, range);
  if (HasErrorCode(bytes, ESTALE) && node.IsOutdated())
    co_return co_await ServeOutdatedPageRead(request, node_id, range);
  CO_RETURN_IF_ERROR(bytes);
  // The size of another node may change before a later reply.
  if (node.pin != nullptr) {
    co_await request.adapter.reply_threads.SendReply(request.handle, *bytes);
  } else {
    ReplyBuffer(request.handle, *bytes);
  }
  co_return {};
}

Task<Result<>> DropPagesOfEvictedHolders(Adapter& adapter, FileId locked_file_id) {
  CO_ASSIGN_OR_RETURN(const bool has_lost_lock, co_await DetectLostLocks(adapter, locked_file_id));
  if (!has_lost_lock) co_return {};
  absl::flat_hash_set<FileId> file_ids;
  for (const auto& [handle, file] : adapter.open_files.GetStates()) file_ids.insert(file.file_id);
  for (const FileId file_id : file_ids) {
    const std::optional<NodeId> node_id = adapter.nodes.FindOpenNode(file_id);
    if (!node_id || IsSharedMemory(adapter, *node_id) || CheckNoLocalSuccessor(adapter, *node_id)) continue;
    CO_RETURN_IF_ERROR(co_await adapter.notifier.Send({Notification::Kind::kInvalidatePages, *node_id}));
  }
  co_return {};
}

}  // namespace mendfs::fuse
