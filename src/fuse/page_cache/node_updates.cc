#include "fuse/page_cache/node_updates.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "client/locks/executables.h"
#include "client/permissions.h"
#include "client/transaction/displaced_file.h"
#include "fuse/buffered_reads.h"
#include "fuse/kernel_acls.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/page_access.h"
#include "fuse/page_cache/page_hashes.h"
#include "fuse/page_cache/reloads.h"

namespace mendfs::fuse {
namespace {

constexpr size_t kMaxVersionCount = 64;
constexpr int kMaxLoweringAttemptCount = 4;
constexpr Duration kPollInterval = 1ms;

bool HasPages(const NodeState& node) { return !node.page_versions.empty() || node.page_read_count > 0; }

ContentVersion FindLatestOwnVersion(const NodeState& node, ContentVersion version) {
  return std::ranges::count(node.own_versions, version) > 0 ? node.own_versions.back() : version;
}

void AddPageVersion(NodeState& node, ContentVersion version) {
  version = FindLatestOwnVersion(node, version);
  if (std::ranges::count(node.page_versions, version) > 0) return;
  if (node.page_versions.size() == kMaxVersionCount) {
    node.has_mixed_pages = true;
  } else {
    node.page_versions.push_back(version);
  }
}

// Drops the pages if they differ from an inode that is read while no page read and no own change is in
// flight.
Task<Result<InodePointer>> UpdatePages(Adapter& adapter, NodeId node_id, bool& has_notified,
                                       const PageLeases::Attempt* attempt) {
  NodeState& node = adapter.nodes.GetState(node_id);
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  // This read may wait for a recall that waits for a page read, so it must not exclude those.
  CO_ASSIGN_OR_RETURN(InodePointer inode, co_await ReadInodeAfterUnlinks(adapter.session, file_id));
  const bool has_only_reads =
      std::ranges::all_of(node.accesses, [](AccessMode mode) { return mode == AccessMode::kRead; });
  if (!HasPages(node) || (has_only_reads && !HasOutdatedPages(node, *inode))) co_return inode;
  {
    PageAccess access(adapter, node_id, AccessMode::kUpdate);
    CO_RETURN_IF_ERROR(co_await access.WaitForTurn(attempt));
    CO_ASSIGN_OR_RETURN(inode, co_await ReadInodeAfterUnlinks(adapter.session, file_id));
    // The inode may have a merge of this mount that has not reported its version yet.
    const TimePoint deadline =
        adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
    while (HasOutdatedPages(node, *inode) && adapter.session.merging_files.contains(file_id) &&
           adapter.scheduler.GetTime() < deadline)
      co_await adapter.scheduler.Sleep(kPollInterval);
    if (!HasOutdatedPages(node, *inode)) co_return inode;
    // A READ that ends during the invalidation sets these again.
    node.page_versions.clear();
    node.has_mixed_pages = false;
  }
  has_notified = true;
  const Result<> dropped = co_await adapter.notifier.Send({Notification::Kind::kInvalidatePages, node_id});
  if (dropped) co_return inode;
  AddPageVersion(node, {});
  node.has_mixed_pages = true;
  co_return tl::unexpected(dropped.error());
}

void RecordLatestSize(NodeState& node, uint64_t size) {
  if (std::exchange(node.latest_size, size) > size) node.larger_applied_time = node.latest_applied_time;
}

// Returns false if the notification process cannot reach the node.
Task<Result<bool>> CheckReload(Task<Result<>> reload) {
  const Result<> result = co_await reload;
  if (HasErrorCode(result, EPERM)) co_return false;
  // The file may have grown since.
  if (!HasErrorCode(result, EAGAIN)) CO_RETURN_IF_ERROR(result);
  co_return true;
}

// Returns the latest reply to a SETATTR or LINK, unless the kernel has applied it.
std::shared_ptr<const Truncation> FindUnappliedReply(const Adapter& adapter, const NodeState& node) {
  std::shared_ptr<const Truncation> reply = node.truncation.lock();
  const bool is_applied =
      reply != nullptr && reply->applied_time &&
      reply->caller.HasProcessedReply().value_or(adapter.scheduler.GetTime() >= reply->applied_time);
  return is_applied ? nullptr : reply;
}

// If a reply or reload followed a raise of i_size, the kernel would zero the cached bytes beyond its older
// size.
bool MayLowerSizeLater(const Adapter& adapter, const NodeState& node, uint64_t size) {
  if (IsTruncatingPageBelow(node, size)) return true;
  const std::shared_ptr<const Truncation> reply = node.truncation.lock();
  return reply != nullptr && reply->keeps_size && reply->size < size &&
         FindUnappliedReply(adapter, node) != nullptr;
}

// The kernel checks callers against its copy of the mode. It also refuses a link once its own unlinks have
// lowered its copy of the link count to 0.
Task<Result<>> ReloadDiscardedFields(Request& request, NodeId node_id, Attributes attributes,
                                     bool has_notified) {
  const NodeState& node = request.GetNode(node_id);
  const bool has_new_permissions = node.permissions != GetPermissions(attributes) ||
                                   request.adapter.scheduler.GetTime() < node.permissions_current_time;
  if (!has_new_permissions && !node.has_had_several_links && attributes.link_count <= 1) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_reloaded,
                      co_await CheckReload(ReloadFile(request.adapter, node_id, request.GetThreadId(),
                                                      attributes.size, /*lowers_size=*/false)));
  if (is_reloaded || !has_notified || !has_new_permissions) co_return {};
  // The kernel repeats the call.
  co_return MakeError(ESTALE, "the kernel would discard the mode of file {}", attributes.file_id);
}

// Returns the inode once i_size may be raised to its size.
Task<Result<InodePointer>> PrepareSizeUpdate(Adapter& adapter, NodeId node_id, bool& has_notified,
                                             const PageLeases::Attempt* attempt = nullptr) {
  NodeState& node = adapter.nodes.GetState(node_id);
  // Dirty pages are written back first, while i_size still ends them where their reader saw the file end.
  CO_ASSIGN_OR_RETURN(const InodePointer inode,
                      co_await UpdatePages(adapter, node_id, has_notified, attempt));
  // A page read that finds a smaller size then keeps this update from raising i_size.
  node.size_limit = std::max(node.size_limit, inode->size);
  node.updated_sizes.max = std::max(node.updated_sizes.max, inode->size);
  // A larger i_size would expose the zeros at the end of a page that an own write has outdated.
  while (node.own_invalidation_count > 0) co_await adapter.node_progress.Wait();
  while (MayLowerSizeLater(adapter, node, inode->size)) co_await adapter.scheduler.Sleep(kPollInterval);
  RecordLatestSize(node, inode->size);
  co_return inode;
}

// Returns like CheckReload. May replace `inode` by a later one.
Task<Result<bool>> LowerSize(Request& request, NodeId node_id, InodePointer& inode, bool& has_notified) {
  Adapter& adapter = request.adapter;
  const FileId file_id = request.GetFileId(node_id);
  const auto reload = [&](PageLeases::RecallDelay recall_delay) {
    return CheckReload(ReloadFile(adapter, node_id, request.GetThreadId(), inode->size, /*lowers_size=*/true,
                                  std::move(recall_delay)));
  };
  if (request.GetNode(node_id).handle_count == 0 || inode->size % GetPageBytes() == 0)
    co_return co_await reload({});
  // Without a lease the file could grow meanwhile, and a page fault would fail. See IsTruncatingPageBelow.
  std::optional<bool> is_lowered;
  const auto reload_under_lease = [&](const PageLeases::Attempt& attempt) -> Task<Result<ContentVersion>> {
    PageLeases::Turn turn;
    for (int count = 0; count < kMaxLoweringAttemptCount; ++count) {
      turn.reset();
      CO_ASSIGN_OR_RETURN(inode, co_await PrepareSizeUpdate(adapter, node_id, has_notified, &attempt));
      CO_ASSIGN_OR_RETURN(turn, co_await WaitForReadTurn(adapter, node_id, &attempt));
      SnapshotPointer snapshot;  // GetReloadedAttributes uses it too.
      CO_RETURN_IF_ERROR(co_await attempt.ReadBytes({0, 0}, snapshot));
      if (snapshot->value.FindInode()->size == inode->size)
        break;  // No own change has resized the file since.
    }
    const PageLeases::RecallDelay recall_delay = attempt.TryDelayRecall(GetContentVersion(*inode));
    if (recall_delay == nullptr) co_return GetContentVersion(*inode);
    KeepTurnForLowering(adapter, node_id, std::move(turn));
    CO_ASSIGN_OR_RETURN(is_lowered, co_await reload(recall_delay));
    co_return MakeError(ECANCELED);  // No page needs the lease.
  };
  const Result<> result = co_await adapter.page_leases.ReadUnderLease(file_id, reload_under_lease);
  if (!is_lowered) CO_RETURN_IF_ERROR(result);
  co_return is_lowered.value_or(false);
}

Task<Result<Attributes>> UpdatePinnedNode(Request& request, NodeId node_id, ReplyUse reply_use) {
  const FileId file_id = request.GetFileId(node_id);
  co_await request.session.settle_queue.Flush(file_id);
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await ReadSnapshotAfterUnlinks(request.session, file_id));
  const NodeState& node = request.GetNode(node_id);
  if (node.pin == nullptr) co_return co_await UpdateNode(request, node_id, reply_use);
  const bool is_current = ConfirmPinnedVersion(request.adapter, node_id, snapshot);
  Attributes attributes = MakeAttributes(file_id, *snapshot->value.FindInode());
  KeepPinnedSize(node, attributes);
  if (is_current && reply_use == ReplyUse::kPermissions)
    CO_RETURN_IF_ERROR(co_await ReloadDiscardedFields(request, node_id, attributes, /*has_notified=*/false));
  co_return attributes;
}

}  // namespace

void RecordAttributes(Adapter& adapter, NodeId node_id, const Attributes& attributes,
                      TimePoint request_time) {
  NodeState& node = adapter.nodes.GetState(node_id);
  const Permissions permissions = GetPermissions(attributes);
  const Permissions previous = std::exchange(node.permissions, permissions).value_or(permissions);
  if (previous != permissions) {
    node.has_new_group = previous.group_id != permissions.group_id ||
                         (node.has_new_group && adapter.scheduler.GetTime() < node.owner_current_time);
    node.permissions_current_time =
        adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
    if (!previous.HasSameOwner(permissions)) node.owner_current_time = node.permissions_current_time;
  }
  RecordAclHash(adapter, node, attributes.acl_hash);
  if (S_ISREG(attributes.mode)) {
    node.kernel_sizes.Include(attributes.size);
    node.size_limit = std::max(node.size_limit, attributes.size);
    if (const auto writers = node.writers.lock())
      writers->size_history.AddReply(attributes.size, request_time);
    RecordLatestSize(node, attributes.size);
    node.latest_applied_time =
        adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
    node.has_had_several_links |= attributes.link_count > 1;
    node.is_executable = IsExecutable(attributes.mode);
  } else if (S_ISDIR(attributes.mode)) {
    if (node.directory_attributes == nullptr) node.directory_attributes = std::make_unique<Attributes>();
    *node.directory_attributes = attributes;
  } else if (!S_ISLNK(attributes.mode) && node.keep_open == nullptr) {
    node.keep_open = adapter.session.open_files.AddSpecialFile(attributes.file_id);
  }
}

void RecordWrite(NodeState& node, uint64_t end_offset) {
  node.kernel_sizes = {std::max(node.kernel_sizes.min, end_offset),
                       std::max(node.kernel_sizes.max, end_offset)};
  node.size_limit = std::max(node.size_limit, end_offset);
}

void RecordOwnVersion(NodeState& node, ContentVersion old_version, ContentVersion new_version) {
  if (!HasPages(node)) return;
  std::vector<ContentVersion>& versions = node.own_versions;
  if (versions.empty() || versions.back() != old_version) versions = {old_version};
  if (versions.size() == kMaxVersionCount) versions.erase(versions.begin());
  versions.push_back(new_version);
  for (const ContentVersion version : std::exchange(node.page_versions, {})) AddPageVersion(node, version);
}

bool NeedsUpdateBeforeReply(const Request& request, NodeId node_id) {
  return request.GetNode(node_id).handle_count > 0 &&
         !request.adapter.notifier.HasThread(request.GetThreadId());
}

Duration ExportUpdatedAttributes(Adapter& adapter, const Attributes& attributes) {
  // Every change of the inode advances its change time.
  const auto leased = adapter.leases.ExportAttributes(attributes.file_id);
  const bool is_equal = leased && leased->attributes.change_time == attributes.change_time &&
                        leased->attributes.link_count == attributes.link_count;
  return is_equal ? leased->timeout : Duration();
}

SizeBounds GetKernelSizes(const NodeState& node) {
  if (!node.is_updating) return node.kernel_sizes;
  return {std::min(node.kernel_sizes.min, node.updated_sizes.min),
          std::max(node.kernel_sizes.max, node.updated_sizes.max)};
}

bool HasOutdatedPages(const NodeState& node, const Inode& inode) {
  if (node.page_versions.empty()) return false;
  return node.has_mixed_pages ||
         node.page_versions != std::vector{FindLatestOwnVersion(node, GetContentVersion(inode))};
}

bool MayBeOutdated(const NodeState& node) {
  return node.is_updating || HasPages(node) || node.kernel_sizes.min < node.latest_size;
}

bool MayExceedSize(const Adapter& adapter, const NodeState& node, uint64_t size) {
  // The bounds take the reply to a truncation as applied.
  return node.is_lowering_size || (node.size_limit > size && (GetKernelSizes(node).max > size ||
                                                              FindUnappliedReply(adapter, node) != nullptr));
}

bool HasUnappliedReplyAbove(const Adapter& adapter, const NodeState& node, uint64_t size) {
  const std::shared_ptr<const Truncation> reply = FindUnappliedReply(adapter, node);
  return reply != nullptr && reply->applied_time && reply->size > size;
}

Task<Result<>> RaiseSize(Adapter& adapter, NodeId node_id, uint64_t size, Notification::Kind kind) {
  NodeState& node = adapter.nodes.GetState(node_id);
  ++node.pending_raise_count;
  if (const auto writers = node.writers.lock()) writers->size_history.AddRaise(size);
  node.kernel_sizes.max = std::max(node.kernel_sizes.max, size);
  node.size_limit = std::max(node.size_limit, size);
  const uint64_t truncation_count = node.truncation_count;
  const Result<> result = co_await adapter.notifier.Send({kind, node_id, size});
  --node.pending_raise_count;
  if (node.truncation_count == truncation_count) {
    RecordWrite(node, size);
  } else {
    node.kernel_sizes.Include(size);
  }
  adapter.node_progress.NotifyAll();
  co_return result;
}

Task<> RecordTruncation(Adapter& adapter, NodeId node_id) {
  NodeState& node = adapter.nodes.GetState(node_id);
  ++node.truncation_count;
  // A raise takes effect before it locks a page, which it may get only after the truncation.
  const TimePoint deadline =
      adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
  while (node.pending_raise_count > 0 && adapter.scheduler.GetTime() < deadline)
    co_await adapter.node_progress.Wait(deadline);
  node.kernel_sizes = {};  // The kernel applies the reply, and discards the earlier ones.
}

Task<Result<Attributes>> UpdateNode(Request& request, NodeId node_id, ReplyUse reply_use) {
  Adapter& adapter = request.adapter;
  NodeState& node = adapter.nodes.GetState(node_id);
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  if (adapter.write_buffer.HasWrites(file_id) &&
      (reply_use == ReplyUse::kPermissions || reply_use == ReplyUse::kSize)) {
    CO_ASSIGN_OR_RETURN(const std::optional<Attributes> attributes,
                        co_await TryGetBufferedAttributes(request, node_id));
    if (attributes && reply_use == ReplyUse::kPermissions)
      CO_RETURN_IF_ERROR(
          co_await ReloadDiscardedFields(request, node_id, *attributes, /*has_notified=*/false));
    if (attributes) co_return *attributes;
  }
  for (OutageWait outage = MakeOutageWait(adapter, node_id); node.is_updating;
       co_await adapter.node_progress.Wait())
    CO_RETURN_IF_ERROR(outage.CheckRefusal());
  if (node.pin != nullptr) co_return co_await UpdatePinnedNode(request, node_id, reply_use);
  node.is_updating = true;
  // The replies that are sent during the update widen the bounds from here.
  SizeBounds& sizes = node.updated_sizes = std::exchange(node.kernel_sizes, {});
  const absl::Cleanup finish_update = [&] {
    node.kernel_sizes.Include(sizes.min);
    node.kernel_sizes.Include(sizes.max);
    node.is_updating = false;
    adapter.node_progress.NotifyAll();
  };
  const uint64_t truncation_count = node.truncation_count;
  // `sizes` includes the writes that were buffered while the request waited.
  CO_RETURN_IF_ERROR(co_await adapter.write_buffer.Flush(file_id));
  co_await adapter.session.settle_queue.Flush(file_id);
  bool has_notified = false;
  CO_ASSIGN_OR_RETURN(InodePointer inode, co_await PrepareSizeUpdate(adapter, node_id, has_notified));
  bool is_lowered = sizes.max <= inode->size;
  if (!is_lowered) {
    CO_ASSIGN_OR_RETURN(is_lowered, co_await LowerSize(request, node_id, inode, has_notified));
  }
  const Attributes attributes = MakeAttributes(file_id, *inode);
  if (node.truncation_count == truncation_count &&
      std::min(sizes.min, node.kernel_sizes.min) < attributes.size) {
    has_notified = true;
    CO_RETURN_IF_ERROR(co_await RaiseSize(adapter, node_id, attributes.size));
  }
  // Without a reload, only this request's reply can lower i_size, unless the kernel discards it.
  is_lowered |= reply_use != ReplyUse::kNone && reply_use != ReplyUse::kCachedSize && !has_notified &&
                adapter.scheduler.GetTime() >= node.larger_applied_time;
  sizes = {attributes.size, is_lowered ? attributes.size : sizes.max};
  if ((reply_use == ReplyUse::kSize || reply_use == ReplyUse::kCachedSize) && !is_lowered) {
    // The kernel applies the reply to the caller's next GETATTR only if no older reply overtakes it.
    co_await adapter.scheduler.SleepUntil(std::max(node.larger_applied_time, adapter.scheduler.GetTime()));
    co_return MakeError(EIO,
                        "cannot lower the kernel's size of file {} to {}, because neither the mount point "
                        "nor a descriptor of the caller leads to it; call fstat and repeat the call",
                        file_id, attributes.size);
  }
  if (reply_use == ReplyUse::kPermissions)
    CO_RETURN_IF_ERROR(co_await ReloadDiscardedFields(request, node_id, attributes, has_notified));
  co_return attributes;
}

Task<Result<Buffer>> ReadPages(Adapter& adapter, NodeId node_id, ByteRange range, SnapshotPointer& snapshot,
                               const PageLeases::Attempt& attempt) {
  NodeState& node = adapter.nodes.GetState(node_id);
  const uint64_t offset = range.begin;
  const auto length = static_cast<uint32_t>(range.end - range.begin);
  ++node.page_read_count;
  const Result<Buffer> bytes = co_await attempt.ReadBytes(range, snapshot);
  --node.page_read_count;
  CO_RETURN_IF_ERROR(bytes);
  if (!ConfirmPinnedVersion(adapter, node_id, snapshot)) co_return MakeError(ESTALE);
  const ContentVersion version = GetContentVersion(*snapshot->value.FindInode());
  AddPageVersion(node, version);
  // The kernel ends the file at a short read.
  if (bytes->GetSize() < length) {
    node.kernel_sizes.Include(std::max(offset, version.size));
    if (const auto writers = node.writers.lock())
      writers->size_history.AddReply(std::max(offset, version.size));
  }
  // sendfile ends at i_size. The conditions are those of UpdateNode, for which locked pages must not wait.
  if (GetKernelSizes(node).min < version.size && node.own_invalidation_count == 0 && !node.has_mixed_pages &&
      node.resize_request_count == 0 && !MayLowerSizeLater(adapter, node, version.size)) {
    if (const PageLeases::RecallDelay recall_delay = attempt.TryDelayRecall(version)) {
      node.kernel_sizes.Include(version.size);
      CO_RETURN_IF_ERROR(
          co_await RaiseSize(adapter, node_id, version.size, Notification::Kind::kRaiseSizeBesideRead));
    }
  }
  co_return RecordPageRead(adapter, node_id, range, *bytes);
}

}  // namespace mendfs::fuse
