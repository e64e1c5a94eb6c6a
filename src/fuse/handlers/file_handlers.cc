// Requests that open and release regular files.
#include <fcntl.h>
#include <unistd.h>

#include <string>
#include <utility>

#include "client/inodes.h"
#include "client/locks/executables.h"
#include "client/operations.h"
#include "client/operations/open.h"
#include "client/permissions.h"
#include "client/projects/trash.h"
#include "fuse/caller/cached_sizes.h"
#include "fuse/caller/call_age.h"
#include "fuse/caller/caller_fences.h"
#include "fuse/conversions.h"
#include "fuse/handlers/handlers.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/mapped_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/request.h"
#include "rpc/retry.h"

namespace mendfs::fuse {
namespace {

// The kernel's __FMODE_EXEC: the open flag of execve.
constexpr unsigned kExecuteFlag = 0x20;

int GetAccessMask(const fuse_file_info& info) {
  if (HasFlag(info, kExecuteFlag)) return X_OK;
  if (HasFlag(info, O_RDWR)) return R_OK | W_OK;
  if (HasFlag(info, O_WRONLY)) return W_OK;
  return R_OK;
}

Task<Result<ExecutableUse>> StartExecutableUse(const Request& request, FileId file_id, fuse_file_info info) {
  const UserScope scope = request.GetUserScope(file_id);
  if (HasFlag(info, kExecuteFlag)) co_return co_await StartExecuting(request.session, file_id, scope);
  if (HasFlag(info, O_ACCMODE)) co_return co_await StartWriting(request.session, file_id, scope);
  co_return nullptr;
}

// Sets `existing_link` and fails with EEXIST if the name belongs to a file that only the kernel can open.
// Fails with kIsExistingFileDeleted if the file that it has found there no longer exists.
Task<Result<Attributes>> CreateOrOpenFile(Request& request, const Location& location, mode_t mode,
                                          fuse_file_info info, std::optional<Link>& existing_link,
                                          std::shared_ptr<void>& keep_open, ExecutableUse& executable_use) {
  const TimePoint start_time = request.session.scheduler.GetTime();
  auto created = co_await Create(request.session, request.credentials, location,
                                 {.mode = mode, .umask = request.GetUmask()},
                                 HasFlag(info, O_EXCL) ? nullptr : &existing_link, &keep_open);
  if (created)
    CO_RETURN_IF_ERROR(
        co_await request.session.open_files.RequireReportAfterChange(created->file_id, start_time));
  if (created && IsExecutable(created->mode) && HasFlag(info, O_ACCMODE))
    executable_use = co_await StartWritingNewFile(request.session, created->file_id);
  if (!existing_link || !S_ISREG(existing_link->type)) co_return created;
  const Credentials credentials = request.credentials.IgnoreKernelCheck();
  const FileId file_id = existing_link->file_id;
  keep_open = request.session.KeepOpen(file_id);
  if (const Result<> report = co_await request.session.open_files.RequireReport(file_id); !report) {
    existing_link.reset();
    co_return tl::unexpected(report.error());
  }
  auto attributes = co_await CheckAccess(request.session, credentials, file_id, GetAccessMask(info));
  if (attributes && attributes->link_count == 0) {
    if (const Result<> result = co_await RenewOrphan(request.session, file_id); !result)
      attributes = tl::unexpected(result.error());
  }
  if (attributes && IsExecutable(attributes->mode)) {
    const Result<ExecutableUse> use = co_await StartExecutableUse(request, file_id, info);
    executable_use = use.value_or(nullptr);
    if (!use) attributes = tl::unexpected(use.error());
  }
  const auto truncate = [&]() -> Task<Result<>> {
    attributes = co_await SetAttributes(request.session, request.credentials.IgnoreKernelCheck(), file_id,
                                        {.size = 0});
    co_return attributes.map([](const Attributes&) {});
  };
  if (attributes && HasFlag(info, O_TRUNC)) {
    const Result<> result = co_await ChangeUnderLocks(request, MakeInodeKey(file_id), truncate);
    if (!result) attributes = tl::unexpected(result.error());
  }
  if (!HasErrorCode(attributes, EACCES) || !request.caller.IsUnknown()) existing_link.reset();
  if (HasErrorCode(attributes, ESTALE)) co_return MakeError(kIsExistingFileDeleted);
  co_return attributes;
}

// Each node has its own pages, so only one node of a file may be open. After ESTALE the kernel looks the name
// up again, and gets that one. The request must not suspend between this check and AddOpenFile.
Result<> CheckNoOtherOpenNode(const Request& request, NodeId node_id) {
  const FileId file_id = request.GetFileId(node_id);
  const NodeId open_id = request.adapter.nodes.FindOpenNode(file_id).value_or(node_id);
  if (open_id == node_id) return {};
  if (!request.adapter.nodes.AdoptLink(node_id, open_id)) {
    request.LogAmbiguity(
        {ESTALE, fmt::format("file {} is open under the name that it had before another mount's rename, and "
                             "a lookup of its new name may have belonged to a rename",
                             file_id)});
  }
  return MakeError(ESTALE);
}

// The repetition of an open through a bind mount, a link in /proc or a file handle has the same node again.
// If it only reads, its node is then isolated instead of refused. REQUIRES: as for CheckNoOtherOpenNode.
Result<> AdmitOpen(const Request& request, NodeId node_id, const fuse_file_info& info) {
  NodeState& node = request.GetNode(node_id);
  const bool is_repeated = std::exchange(request.GetThreadHistory().refused_node_id, node_id) == node_id;
  RETURN_IF_ERROR(CheckNodeIsAttached(request, node_id, is_repeated));
  const bool may_isolate = is_repeated && !HasFlag(info, O_ACCMODE) && node.pin == nullptr &&
                           node.writers.expired() && request.GetThreadId() != LeaseExport::kUnknownThreadId;
  if (!may_isolate) RETURN_IF_ERROR(CheckNoOtherOpenNode(request, node_id));
  node.is_isolated =
      request.adapter.nodes.FindOpenNode(request.GetFileId(node_id)).value_or(node_id) != node_id;
  request.GetThreadHistory().refused_node_id = 0;
  return {};
}

// Returns the fields of the reply. No release follows a reply that fails.
fuse_file_info AddOpenFile(const Request& request, NodeId node_id, const fuse_file_info& info,
                           ExecutableUse executable_use, FileId project_id, ContentVersion version = {}) {
  const FileId file_id = request.GetFileId(node_id);
  OpenFile file{.file_id = file_id,
                .node_id = node_id,
                .opener_process_id = request.GetProcessId(),
                .opened_version = version,
                .keep_open = request.session.KeepOpen(file_id),
                .executable_use = std::move(executable_use)};
  const bool follows_failure = request.adapter.write_buffer.HasLostWrite(file_id);
  if (request.adapter.buffers_writes || follows_failure)
    file.writer = std::make_shared<BufferedWriter>(file_id, project_id, follows_failure);
  if (HasFlag(info, O_ACCMODE)) {
    std::weak_ptr<WriterState>& writers = request.GetNode(node_id).writers;
    file.writers = writers.expired() ? std::make_shared<WriterState>() : writers.lock();
    writers = file.writers;
    file.writers->may_be_mapped |= HasFlag(info, O_RDWR);
    std::erase_if(file.writers->buffered_writers, [](const auto& writer) { return writer.expired(); });
    if (file.writer != nullptr) file.writers->buffered_writers.push_back(file.writer);
  }
  ++request.GetNode(node_id).handle_count;
  request.GetNode(node_id).opener_thread_id = request.GetThreadId();
  fuse_file_info reply = {};
  reply.direct_io = 1;
  reply.fh = request.adapter.open_files.Add(std::move(file));
  if (HasFlag(info, O_ACCMODE)) {
    StartSizeHistory(request.GetNode(node_id), reply.fh);
    request.GetNode(node_id).writers.lock()->handles.push_back(reply.fh);
  }
  return reply;
}

void RemoveOpenFile(Adapter& adapter, NodeId node_id, uint64_t handle) {
  if (--adapter.nodes.GetState(node_id).handle_count == 0) UnpinNode(adapter.nodes.GetState(node_id));
  if (const auto& writers = adapter.open_files.Get(handle).writers) std::erase(writers->handles, handle);
  adapter.open_files.Remove(handle);
}

Task<Result<>> HandleOpen(Request& request, fuse_ino_t node_id, FileInfo info) {
  request.GetThreadHistory().RecordUse(node_id);
  FinishOpenProbe(request);
  CO_RETURN_IF_ERROR(request.session.open_files.CheckLimit());
  // An fchmod would be refused until then. See RestoreSetgidBit.
  if (const NodeState& node = request.GetNode(node_id);
      node.has_new_group && HasFlag(*info, O_ACCMODE) &&
      request.GetThreadId() == LeaseExport::kUnknownThreadId)
    co_await request.adapter.scheduler.SleepUntil(node.owner_current_time);
  const std::shared_ptr<void> handle = request.session.KeepOpen(request.GetFileId(node_id));
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await ConfirmOpen(request.session, request.GetFileId(node_id),
                                           /*expects_read=*/!HasFlag(*info, O_ACCMODE)));
  const Inode* inode = snapshot->value.FindInode();
  // The call has a file handle, unless it opens a descriptor again through /proc.
  if (IsKeptOnlyByTrash(request.session, *inode) && request.GetNode(node_id).handle_count == 0)
    co_return MakeError(ESTALE);
  // The kernel has checked the permissions too, but against the previous mode if its answer raced with
  // another.
  CO_RETURN_IF_ERROR(CheckPermission(request.credentials, *inode, GetAccessMask(*info)));
  ExecutableUse executable_use;
  if (request.GetNode(node_id).is_executable) {
    CO_ASSIGN_OR_RETURN(executable_use,
                        co_await StartExecutableUse(request, request.GetFileId(node_id), *info));
  }
  // A write at any size within the bounds would be ambiguous. See size_history.h.
  const SizeBounds sizes = GetKernelSizes(request.GetNode(node_id));
  const NodeState& node = request.GetNode(node_id);
  const bool wants_cache = WantsCachedHandle(request, node_id, *info, *inode);
  if (node.pin == nullptr &&
      (MayBeOutdated(node) || ((HasFlag(*info, O_ACCMODE) || wants_cache) && sizes.min < sizes.max)))
    CO_RETURN_IF_ERROR(co_await UpdateNode(request, node_id));
  if (wants_cache && node.has_unleased_pages) co_await LeaseKeptPages(request.adapter, node_id);
  if (HasFlag(*info, O_ACCMODE)) {
    const bool was_pinned = node.pin != nullptr;
    CO_RETURN_IF_ERROR(co_await OutdatePinnedNodes(request.adapter, request.GetFileId(node_id)));
    if (was_pinned) co_return MakeError(ESTALE);
  }
  CO_RETURN_IF_ERROR(AdmitOpen(request, node_id, *info));
  CO_ASSIGN_OR_RETURN(const bool is_cached, node.is_isolated
                                                ? Result<bool>(false)
                                                : TryAddCachedHandle(request, node_id, *info, snapshot));
  fuse_file_info reply = AddOpenFile(request, node_id, *info, std::move(executable_use), inode->project_id,
                                     GetWriteVersion(*inode));
  reply.keep_cache = node.has_unleased_pages ? 0 : 1;
  reply.direct_io = is_cached ? 0 : 1;
  if (fuse_reply_open(request.handle, &reply) != 0) RemoveOpenFile(request.adapter, node_id, reply.fh);
  co_return {};
}

void DispatchOpen(fuse_req_t handle, fuse_ino_t node_id, fuse_file_info* info) {
  if (HasFlag(*info, O_ACCMODE)) {
    DispatchRequest<HandleOpen, RequestKind::kChange>(handle, node_id, info);
  } else {
    DispatchRequest<HandleOpen, RequestKind::kRead>(handle, node_id, info);
  }
}

// Needs no request for a new file.
Task<FileId> FindProjectOfWriter(const Request& request, FileId file_id) {
  if (!request.adapter.buffers_writes) co_return 0;
  const auto creation = request.session.local_creations.find(file_id);
  if (creation != request.session.local_creations.end()) co_return creation->second.creation.inode.project_id;
  const Result<InodePointer> inode = co_await ReadInode(request.session, file_id);
  co_return inode ? (*inode)->project_id : 0;
}

Task<Result<>> HandleCreate(Request& request, fuse_ino_t parent, std::string name, mode_t mode,
                            FileInfo info) {
  FinishOpenProbe(request);
  const Location location{request.GetFileId(parent), std::move(name)};
  CO_RETURN_IF_ERROR(request.session.open_files.CheckLimit());
  std::optional<Link> existing_link;
  std::shared_ptr<void> keep_open;
  ExecutableUse executable_use;
  const Result<Attributes> attributes =
      co_await RetryWhile(request.session.cluster, kIsExistingFileDeleted, [&] {
        return CreateOrOpenFile(request, location, mode, *info, existing_link, keep_open, executable_use);
      });
  if (existing_link) {
    if (existing_link->IsDirectory()) co_return MakeError(EISDIR);
    // Another client has created a file that only the kernel can open or check, since the kernel's lookup.
    const bool can_retry = request.GetThreadHistory().TryRequestRetry({parent, location.name});
    fuse_reply_err(request.handle, can_retry ? ESTALE : EINTR);
    co_return {};
  }
  CO_RETURN_IF_ERROR(attributes);
  const FileId project_id = co_await FindProjectOfWriter(request, attributes->file_id);
  CO_RETURN_IF_ERROR(co_await OutdatePinnedNodes(request.adapter, attributes->file_id));
  const std::optional<NodeId> open_id = request.adapter.nodes.FindOpenNode(attributes->file_id);
  if (open_id) request.adapter.nodes.KeepNode(*open_id);
  const NodeId node_id = open_id ? *open_id : request.adapter.nodes.AddReference(attributes->file_id);
  RecordAttributes(request.adapter, node_id, *attributes);
  if (request.GetThreadId() != LeaseExport::kUnknownThreadId)
    request.GetThreadHistory().created_file = *attributes;
  const fuse_entry_param entry = ConvertToEntry(node_id, *attributes);
  const fuse_file_info reply = AddOpenFile(request, node_id, *info, std::move(executable_use), project_id);
  request.GetNode(node_id).created_parent_id = parent;
  RecordFileName(request.GetNode(node_id), location.name);
  if (fuse_reply_create(request.handle, &entry, &reply) != 0) {
    RemoveOpenFile(request.adapter, node_id, reply.fh);
    request.adapter.nodes.DropReferences(node_id, 1);
  }
  co_return {};
}

Task<Result<>> HandleRelease(Request& request, fuse_ino_t node_id, FileInfo info) {
  const FileId file_id = request.GetFileId(node_id);
  co_await ReleaseLocks(request.adapter, node_id,
                        request.session.file_locks.CloseDescription(file_id, info->fh));
  RemoveOpenFile(request.adapter, node_id, info->fh);
  // A background request must not wait for a writeback, which the kernel may queue behind it.
  const NodeReference reference(request.adapter.nodes, node_id);
  request.call.is_interrupted = nullptr;
  fuse_reply_err(request.handle, 0);
  co_await FinishUnlock(request.adapter, node_id);
  co_return {};
}

}  // namespace

void AddFileHandlers(fuse_lowlevel_ops& operations) {
  operations.open = DispatchOpen;
  operations.create = DispatchRequest<HandleCreate, RequestKind::kChange>;
  operations.release = DispatchRequest<HandleRelease, RequestKind::kRead>;
}

}  // namespace mendfs::fuse
