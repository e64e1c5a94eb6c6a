#include "fuse/page_cache/cached_reads.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>

#include "client/data/pages.h"
#include "client/inodes.h"
#include "fuse/page_cache/isolated_nodes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/page_hashes.h"

namespace mendfs::fuse {
namespace {

// A file that has changed gets direct handles for this long, so that the repetition of an open succeeds.
constexpr Duration kUncachedDuration = 10s;
// The reader of an outdated node has this long to take the pages, or else asks again.
constexpr Duration kOutdatedPageLifetime = 2ms;
constexpr int kRetentionRoundCount = 4;  // As in BlobAuditor::RetainGarbage.
constexpr std::array<int64_t, 6> kReadCallNumbers = {SYS_read,   SYS_pread64, SYS_readv,
                                                     SYS_preadv, SYS_preadv2, SYS_io_submit};

void MarkFileUncached(Adapter& adapter, FileId file_id) {
  const TimePoint now = adapter.scheduler.GetTime();
  adapter.uncached_files.Evict(now, kUncachedDuration, SIZE_MAX, kEvictionsPerUse);
  adapter.uncached_files.Touch(MakeInodeKey(file_id), now) = now + kUncachedDuration;
}

bool IsFileUncached(Adapter& adapter, FileId file_id) {
  const TimePoint* end_time = adapter.uncached_files.Find(MakeInodeKey(file_id));
  return end_time != nullptr && adapter.scheduler.GetTime() < *end_time;
}

void DetachNode(Adapter& adapter, NodeId node_id) {
  adapter.nodes.GetState(node_id).pin->is_detached = true;
  MarkFileUncached(adapter, adapter.nodes.GetFileId(node_id));
}

void OutdateNode(Adapter& adapter, NodeId node_id) {
  DetachNode(adapter, node_id);
  adapter.nodes.GetState(node_id).pin->is_outdated = true;
}

// True if the kernel has the size of `inode` and no other pages, and nothing is about to change that.
bool MayPinNode(Adapter& adapter, NodeId node_id, const Inode& inode) {
  const NodeState& node = adapter.nodes.GetState(node_id);
  const auto is_changing = [&](NodeId id) {
    const NodeState& state = adapter.nodes.GetState(id);
    return !state.writers.expired() || state.resize_request_count > 0;
  };
  // The kernel may cache the attributes of a later version, with which a read would pass the check.
  const SnapshotPointer leased =
      adapter.session.reader.FindLeasedValue(MakeInodeKey(adapter.nodes.GetFileId(node_id)));
  const Inode* leased_inode = leased != nullptr ? leased->value.FindInode() : nullptr;
  if (leased_inode != nullptr && !HasSameBytes(*leased_inode, inode)) return false;
  return node.handle_count == 0 && !node.is_updating && node.reload_count == 0 &&
         std::ranges::none_of(adapter.nodes.GetNodeIds(adapter.nodes.GetFileId(node_id)), is_changing) &&
         node.kernel_sizes.min == inode.size && !MayExceedSize(adapter, node, inode.size) &&
         !HasOutdatedPages(node, inode);
}

}  // namespace

bool WantsCachedHandle(const Request& request, NodeId node_id, const fuse_file_info& info,
                       const Inode& inode) {
  if (!request.adapter.caches_reads || HasFlag(info, O_ACCMODE | O_DIRECT) || inode.size == 0 ||
      request.GetThreadId() == LeaseExport::kUnknownThreadId)
    return false;
  return !IsFileUncached(request.adapter, request.GetFileId(node_id));
}

Task<> LeaseKeptPages(Adapter& adapter, NodeId node_id) {
  NodeState& node = adapter.nodes.GetState(node_id);
  std::optional<KernelPages::PendingRead> registration;
  const auto check_pages = [&](const PageLeases::Attempt& attempt) -> Task<Result<ContentVersion>> {
    SnapshotPointer snapshot;
    CO_RETURN_IF_ERROR(co_await attempt.ReadBytes({0, 0}, snapshot));
    const Inode& inode = *snapshot->value.FindInode();
    if (node.is_updating || HasOutdatedPages(node, inode)) co_return MakeError(ECANCELED);
    registration.emplace(adapter.kernel_pages, node_id, ByteRange{inode.size, inode.size});
    co_return GetContentVersion(inode);
  };
  if (co_await adapter.page_leases.ReadUnderLease(adapter.nodes.GetFileId(node_id), check_pages))
    node.has_unleased_pages = false;
}

Result<bool> TryAddCachedHandle(const Request& request, NodeId node_id, const fuse_file_info& info,
                                const SnapshotPointer& snapshot) {
  Adapter& adapter = request.adapter;
  NodeState& node = request.GetNode(node_id);
  const Inode& inode = *snapshot->value.FindInode();
  const bool wants_cache = WantsCachedHandle(request, node_id, info, inode);
  if (node.pin == nullptr) {
    if (!wants_cache || !MayPinNode(adapter, node_id, inode)) return false;
    node.pin = std::make_unique<VersionPin>(snapshot);
  } else if (!ConfirmPinnedVersion(adapter, node_id, snapshot) || !wants_cache) {
    DetachNode(adapter, node_id);
    return MakeError(ESTALE);
  }
  return true;
}

void UnpinNode(NodeState& node) {
  if (node.IsOutdated()) {
    node.page_versions.emplace_back();
    node.has_mixed_pages = true;
  }
  node.was_detached |= node.IsDetached();
  node.is_isolated = false;
  node.pin.reset();
}

Result<> CheckNodeIsAttached(const Request& request, NodeId node_id, bool is_repeated) {
  const NodeState& node = request.GetNode(node_id);
  if (node.pin != nullptr && node.pin->is_detached) return MakeError(ESTALE);
  const FileId file_id = request.GetFileId(node_id);
  if (TryIsolateNode(request, node_id)) MarkFileUncached(request.adapter, file_id);
  // An open whose lookup preceded the detachment would fail the repeated opens that have found the other
  // node.
  const bool is_superseded =
      node.was_detached && node.handle_count == 0 && IsFileUncached(request.adapter, file_id);
  return MakeResult((node.is_isolated || is_superseded) && !is_repeated ? ESTALE : 0);
}

bool ConfirmPinnedVersion(Adapter& adapter, NodeId node_id, const SnapshotPointer& snapshot) {
  VersionPin* pin = adapter.nodes.GetState(node_id).pin.get();
  if (pin == nullptr) return true;
  // A slow read may have begun before the node was pinned.
  if (!pin->is_outdated && snapshot->version > pin->snapshot->version) {
    if (HasSameBytes(*snapshot->value.FindInode(), *pin->snapshot->value.FindInode())) {
      pin->snapshot = snapshot;
    } else {
      OutdateNode(adapter, node_id);
    }
  }
  return !pin->is_outdated;
}

Task<> DetachChangedNode(Adapter& adapter, const Attributes& attributes) {
  // A bind mount or a file handle keeps the first node, so lookups return to it.
  for (const NodeId id : adapter.nodes.GetNodeIds(attributes.file_id)) {
    bool& was_detached = adapter.nodes.GetState(id).was_detached;
    was_detached = was_detached && IsFileUncached(adapter, attributes.file_id);
  }
  const std::optional<NodeId> node_id =
      adapter.caches_reads ? adapter.nodes.FindOpenNode(attributes.file_id) : std::nullopt;
  const VersionPin* pin = node_id ? adapter.nodes.GetState(*node_id).pin.get() : nullptr;
  if (pin == nullptr || pin->snapshot->value.FindInode()->change_time == attributes.change_time) co_return;
  const NodeReference reference(adapter.nodes, *node_id);
  if (const Result<SnapshotPointer> snapshot =
          co_await ReadInodeSnapshot(adapter.session, attributes.file_id))
    ConfirmPinnedVersion(adapter, *node_id, *snapshot);
}

void KeepPinnedSize(const NodeState& node, Attributes& attributes) {
  if (node.pin != nullptr) attributes.size = node.pin->snapshot->value.FindInode()->size;
}

Task<Result<>> OutdatePinnedNodes(Adapter& adapter, FileId file_id) {
  if (!adapter.caches_reads) co_return {};
  const auto has_leased_pages = [&](NodeId node_id) {
    const VersionPin* pin = adapter.nodes.GetState(node_id).pin.get();
    return pin != nullptr && !pin->has_lost_pages;
  };
  while (true) {
    const NodeTable::NodeIds node_ids = adapter.nodes.GetNodeIds(file_id);
    const auto* const node_id = std::ranges::find_if(node_ids, has_leased_pages);
    if (node_id == node_ids.end()) co_return {};
    const NodeReference reference(adapter.nodes, *node_id);
    MarkFileUncached(adapter, file_id);
    co_await RetainPinnedBytes(adapter, *node_id);
    if (!has_leased_pages(*node_id)) continue;
    OutdateNode(adapter, *node_id);
    adapter.page_leases.EndLease(file_id);
    CO_RETURN_IF_ERROR(co_await adapter.notifier.Send({Notification::Kind::kInvalidatePages, *node_id}));
    if (VersionPin* pin = adapter.nodes.GetState(*node_id).pin.get()) pin->has_lost_pages = pin->is_outdated;
  }
}

Task<> RetainPinnedBytes(Adapter& adapter, NodeId node_id) {
  VersionPin* pin = adapter.nodes.GetState(node_id).pin.get();
  if (pin == nullptr || pin->is_outdated) co_return;
  pin->retention_time = adapter.scheduler.GetTime();
  co_await RequestRetention(adapter.session, adapter.nodes.GetFileId(node_id));
}

Task<Result<>> ServeOutdatedPageRead(Request& request, NodeId node_id, ByteRange range) {
  Adapter& adapter = request.adapter;
  // The replicas could free the blobs between two requests. A read that has copied nothing fails whole.
  const Duration retention = kRetentionRoundCount * adapter.session.cluster.timing.round_timeout;
  if (request.GetNode(node_id).pin->retention_time < adapter.scheduler.GetTime() - retention)
    co_return MakeError(ESTALE);
  const FileId file_id = request.GetFileId(node_id);
  SystemCall call;
  // The kernel repeats a failed readahead page by page, and then the thread is about to sleep.
  do {
    CO_ASSIGN_OR_RETURN(call, co_await adapter.call_inspector.ReadSystemCall(request.GetThreadId()));
  } while (call.is_running && range.end - range.begin <= GetPageBytes());
  if (std::ranges::count(kReadCallNumbers, call.number) == 0) co_return MakeError(ESTALE);
  const SnapshotPointer snapshot = request.GetNode(node_id).pin->snapshot;
  const Inode& inode = *snapshot->value.FindInode();
  if (range.begin >= inode.size) co_return MakeError(ESTALE);
  const Result<Buffer> bytes = co_await FetchRange(adapter.session, file_id, *snapshot,
                                                   {range.begin, std::min(range.end, inode.size)});
  if (!bytes) co_return MakeError(ESTALE);
  const Notification drop{.kind = Notification::Kind::kSetPageDeadline,
                          .node_id = node_id,
                          .size = inode.size,
                          .deadline = adapter.scheduler.GetTime() + kOutdatedPageLifetime};
  while (!adapter.notifier.TryPost(drop)) {
    if (adapter.is_stopping) co_return MakeError(ESTALE);
    co_await adapter.scheduler.Sleep(kOutdatedPageLifetime);
  }
  ReplyBuffer(request.handle, *bytes);
  co_return {};
}

}  // namespace mendfs::fuse
