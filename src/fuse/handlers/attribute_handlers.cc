// Requests that read or change the attributes of a file.
#include <sys/syscall.h>

#include <algorithm>
#include <string>

#include "client/inodes.h"
#include "client/locks/executables.h"
#include "client/operations.h"
#include "client/operations/get_attributes.h"
#include "client/operations/set_attributes.h"
#include "fuse/caller/cached_sizes.h"
#include "fuse/caller/call_age.h"
#include "fuse/caller/caller_fences.h"
#include "fuse/conversions.h"
#include "fuse/directory_moves.h"
#include "fuse/handlers/handlers.h"
#include "fuse/kernel_acls.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/local_writes.h"
#include "fuse/page_cache/mapped_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/reloads.h"
#include "fuse/page_cache/resizes.h"
#include "fuse/path_walks.h"
#include "fuse/permission_reloads.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

Result<> SendAttributes(const Request& request, NodeId node_id, const Result<Attributes>& attributes,
                        Duration timeout = {}) {
  return attributes.map([&](const Attributes& value) {
    RecordAttributes(request.adapter, node_id, value, request.caller.GetArrivalTime());
    RecordAttributeRequest(request);
    const struct stat status = ConvertToStat(value);
    fuse_reply_attr(request.handle, &status,
                    ConvertToSeconds(RecordAttributeTimeout(request, node_id, timeout)));
  });
}

// For a GETATTR.
Result<> ReplyAttributes(const Request& request, NodeId node_id, const Result<Attributes>& attributes,
                         Duration timeout = {}) {
  if (attributes) RecordDroppedAcls(request, node_id);
  return SendAttributes(request, node_id, attributes, timeout);
}

Task<Result<Attributes>> GetNodeAttributes(Request& request, NodeId node_id, FileId* parent_id = nullptr) {
  FileId unused_id = 0;
  Result<Attributes> attributes = co_await GetAttributesAndParent(
      request.session, request.GetFileId(node_id), parent_id != nullptr ? *parent_id : unused_id,
      [&] { return NeedsDirectoryTimes(request, node_id); });
  if (const auto& last_attributes = request.GetNode(node_id).directory_attributes;
      last_attributes != nullptr && HasErrorCode(attributes, ESTALE)) {
    attributes = *last_attributes;
    attributes->link_count = 0;
  }
  co_return attributes;
}

// For stat and the permission check of a file that is open.
Task<Result<>> UpdateAndReply(Request& request, NodeId node_id) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await UpdateNode(request, node_id, ReplyUse::kPermissions));
  if (request.GetNode(node_id).IsOutdated()) co_return MakeError(ESTALE);
  if (MayBeResizing(request.adapter, request.GetNode(node_id)))
    co_return ReplyAttributes(request, node_id, co_await GetAttributesDuringResize(request, node_id));
  co_return ReplyAttributes(request, node_id, attributes,
                            ExportUpdatedAttributes(request.adapter, attributes));
}

Task<Result<>> HandleGetattr(Request& request, fuse_ino_t node_id, FileInfo info) {
  request.ConfirmEarlierReplies();
  request.GetThreadHistory().RecordUse(node_id);
  if (request.GetThreadHistory().moved_ancestor_id != 0) {
    CO_ASSIGN_OR_RETURN(const bool has_followed, co_await FollowAncestorMove(request));
    if (!has_followed) co_return {};
  }
  if (request.session.cluster.timing.WaitsForOutages() && co_await ProbeQueuedOpen(request, node_id)) {
    fuse_reply_err(request.handle, ESTALE);
    co_return {};
  }
  const FileId file_id = request.GetFileId(node_id);
  // If the kernel has cached the attributes, the creating call may have ended without this request.
  if (request.created_file && request.created_file->file_id == file_id &&
      request.GetNode(node_id).attribute_expiry == TimePoint::min())
    co_return ReplyAttributes(request, node_id, *request.created_file);
  // A reload opens the mount point, and must not depend on the root's set.
  if (const auto& attributes = request.GetNode(node_id).directory_attributes;
      attributes != nullptr && !request.adapter.nodes.GetPermissionReload(node_id).is_running &&
      request.adapter.notifier.HasThread(request.GetThreadId()))
    co_return ReplyAttributes(request, node_id, Attributes(*attributes));
  const bool is_pinned = request.GetNode(node_id).pin != nullptr;
  if (request.GetNode(node_id).IsOutdated()) co_return MakeError(ESTALE);
  if ((request.GetNode(node_id).reloaded_size || is_pinned) &&
      request.adapter.notifier.HasThread(request.GetThreadId()))
    co_return ReplyAttributes(request, node_id, co_await GetReloadedAttributes(request.adapter, node_id));
  // A handle marks SEEK_END, which uses i_size even if the kernel discards this reply, or a cached read.
  if (info && !is_pinned)
    co_return ReplyAttributes(request, node_id, co_await UpdateNode(request, node_id, ReplyUse::kSize));
  if (NeedsUpdateBeforeReply(request, node_id)) co_return co_await UpdateAndReply(request, node_id);
  Result<Attributes> attributes;
  FileId parent_id = 0;
  auto leased = request.adapter.leases.ExportAttributes(file_id);
  bool is_resizing = MayBeResizing(request.adapter, request.GetNode(node_id));
  if (!leased && !is_resizing) {
    attributes = co_await GetNodeAttributes(request, node_id, &parent_id);
    // The file may have been opened meanwhile.
    if (attributes && NeedsUpdateBeforeReply(request, node_id))
      co_return co_await UpdateAndReply(request, node_id);
    leased = request.adapter.leases.ExportAttributes(file_id);
    is_resizing = attributes && MayBeResizing(request.adapter, request.GetNode(node_id));
  }
  if (leased) attributes = leased->attributes;
  if (MayHaveOtherParent(request, node_id, leased ? leased->parent_id : parent_id)) {
    CO_ASSIGN_OR_RETURN(const bool has_followed, co_await FollowMove(request, node_id));
    if (!has_followed) co_return {};
    leased.reset();
    attributes = co_await GetNodeAttributes(request, node_id);
  }
  if (attributes && NeedsPermissionReload(request, node_id, *attributes)) {
    CO_RETURN_IF_ERROR(co_await ReloadPermissions(request, node_id, *attributes));
    co_return ReplyAttributes(request, node_id, co_await GetNodeAttributes(request, node_id));
  }
  if (is_resizing) attributes = co_await GetAttributesDuringResize(request, node_id);
  if (is_resizing || !leased) co_return ReplyAttributes(request, node_id, attributes);
  co_return ReplyAttributes(request, node_id, leased->attributes, leased->timeout);
}

// The rollback of a failed asynchronous write truncates to i_size, which would delete other mounts' appends.
// Returns true if the request may be either that or an ftruncate.
Task<Result<bool>> MayBeRollback(Request& request, NodeId node_id, uint64_t handle, uint64_t size) {
  const WriterState& writers = *request.GetNode(node_id).writers.lock();
  if (!writers.size_history.Contains(size, handle)) co_return false;
  CO_ASSIGN_OR_RETURN(const SystemCall call,
                      co_await request.adapter.call_inspector.ReadSystemCall(request.GetThreadId()));
  if (call.number == SYS_ftruncate) co_return false;
  // The kernel ignores the result of a rollback.
  if (call.number == SYS_io_submit || writers.expects_rollback) co_return MakeError(EINTR);
  co_return true;
}

Task<Result<Attributes>> ApplyChanges(Request& request, NodeId node_id, AttributeChanges changes,
                                      FileInfo info, bool keeps_size) {
  const FileId file_id = request.GetFileId(node_id);
  // The kernel passes a file handle only for ftruncate, and has checked that it is open for writing.
  if (!changes.size) {
    co_return co_await SetAttributes(request.session, request.credentials, file_id, changes, info.has_value(),
                                     info ? MakeLockFence(request, node_id, info) : LockFence());
  }
  Attributes attributes;
  const auto set_attributes = [&]() -> Task<Result<>> {
    const LockFence fence = MakeLockFence(request, node_id, info);
    Task<Result<Attributes>> update =
        keeps_size
            ? TruncateToCurrentSize(request.session, request.credentials, file_id, *changes.size, fence)
            : SetAttributes(request.session, request.credentials, file_id, changes, info.has_value(), fence);
    CO_ASSIGN_OR_RETURN(attributes, co_await update);
    co_return {};
  };
  const auto truncate = [&]() -> Task<Result<uint64_t>> {
    CO_RETURN_IF_ERROR(co_await ChangeUnderLocks(request, MakeInodeKey(file_id), set_attributes));
    co_return attributes.size;
  };
  const OwnChange truncation{.range = {*changes.size, kMaxFileBytes}, .is_truncation = true};
  const Result<uint64_t> result = co_await ApplyOwnChange(request.adapter, node_id, truncation, truncate);
  if (keeps_size && HasErrorCode(result, ERANGE)) {
    co_return tl::unexpected(
        RefuseOutdatedSize(request, node_id, info->fh, *changes.size,
                           "a truncation to that size may be the rollback of a failed write"));
  }
  CO_RETURN_IF_ERROR(result);
  if (changes.size == 0) request.adapter.write_buffer.ForgetFailure(file_id);
  co_await RecordTruncation(request.adapter, node_id);
  if (const auto writers = request.GetNode(node_id).writers.lock())
    writers->size_history.RecordTruncation(attributes.size, request.adapter.scheduler.GetTime());
  co_return attributes;
}

// Returns 0 unless `call` changes a mode.
uint64_t GetModeArgument(const SystemCall& call) {
  constexpr int64_t kFchmodat2Number = 452;
#ifdef SYS_chmod
  if (call.number == SYS_chmod) return call.arguments[1];
#endif
  if (call.number == SYS_fchmod) return call.arguments[1];
  return call.number == SYS_fchmodat || call.number == kFchmodat2Number ? call.arguments[2] : 0;
}

// Returns true if the kernel had another group than the file.
Task<Result<bool>> ReloadChangedGroup(Request& request, NodeId node_id) {
  const std::optional<Permissions> permissions = request.GetNode(node_id).permissions;
  const FileId file_id = request.GetFileId(node_id);
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(request.session, file_id));
  if (!permissions || permissions->group_id == inode->group_id) co_return false;
  if (S_ISDIR(inode->mode)) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await GetNodeAttributes(request, node_id));
    CO_RETURN_IF_ERROR(co_await ReloadPermissions(request, node_id, attributes));
  } else {
    CO_RETURN_IF_ERROR(co_await UpdateNode(request, node_id, ReplyUse::kPermissions));
  }
  co_return true;
}

// The kernel removes the bit unless the caller is in its cached group, which may no longer be the file's.
// Returns false if only a repetition of the call can show the requested mode.
Task<Result<bool>> RestoreSetgidBit(Request& request, NodeId node_id, uint32_t& mode) {
  const NodeState& node = request.GetNode(node_id);
  // The reply to another request can reach the kernel after its decision.
  const auto has_new_group = [&] {
    return node.has_new_group && request.caller.GetArrivalTime() < node.owner_current_time;
  };
  const bool had_new_group = has_new_group();
  const bool was_member =
      node.permissions && node.permissions->group_id == request.credentials.group_id && !had_new_group;
  if ((mode & S_ISGID) != 0 || was_member) co_return true;
  CO_ASSIGN_OR_RETURN(const SystemCall call,
                      co_await request.adapter.call_inspector.ReadSystemCall(request.GetThreadId()));
  if (!call.number) {
    CO_ASSIGN_OR_RETURN(const bool is_reloaded, co_await ReloadChangedGroup(request, node_id));
    if (!is_reloaded && !had_new_group && !has_new_group()) co_return true;
    request.LogAmbiguity(
        {ESTALE,
         fmt::format("another mount has changed the group of file {}, and the kernel may have removed the "
                     "set-gid bit from a chmod by the previous group; it repeats only a call by path",
                     request.GetFileId(node_id))});
    co_return false;
  }
  if ((GetModeArgument(call) & ALLPERMS) != ((mode & ALLPERMS) | S_ISGID)) co_return true;
  mode |= S_ISGID;
  request.credentials.accepts_kernel_check = false;
  co_return true;
}

// For a SETATTR without fields. Returns false if it is, or may be, chown(-1, -1).
Task<bool> PrecedesContentChange(Request& request, NodeId node_id) {
  const std::optional<int64_t> number =
      (co_await request.adapter.call_inspector.ReadSystemCall(request.GetThreadId()))
          .value_or(SystemCall())
          .number;
  if (!number) {
    request.LogAmbiguity({EPERM, fmt::format("a request for the set-id file {} of another user may come from "
                                             "chown(-1, -1), fallocate or copy_file_range",
                                             request.GetFileId(node_id))});
    co_return false;
  }
#ifdef SYS_chown
  if (number == SYS_chown || number == SYS_lchown) co_return false;
#endif
  co_return number != SYS_fchown&& number != SYS_fchownat;
}

Task<Result<>> HandleSetattr(Request& request, fuse_ino_t node_id, struct stat status, int field_mask,
                             FileInfo info) {
  AttributeChanges changes = ConvertToChanges(status, field_mask);
  bool keeps_size = false;
  if (changes.size && info) {
    CO_ASSIGN_OR_RETURN(keeps_size, co_await MayBeRollback(request, node_id, info->fh, *changes.size));
  }
  std::optional<ResizeRequest> resize;
  if (changes.size) resize.emplace(request, node_id, changes.size);
  if (changes.size && !info && request.GetNode(node_id).is_executable) {
    const FileId file_id = request.GetFileId(node_id);
    CO_RETURN_IF_ERROR(co_await CheckNotExecuted(request.session, file_id, request.GetUserScope(file_id),
                                                 GetCallAge(request, node_id)));
  }
  if (changes.size) {
    CO_RETURN_IF_ERROR(co_await OutdatePinnedNodes(request.adapter, request.GetFileId(node_id)));
    if (request.GetNode(node_id).pin != nullptr) co_return MakeError(ESTALE);  // The kernel repeats the call.
  }
  if (changes.mode) {
    CO_ASSIGN_OR_RETURN(const bool is_mode_known, co_await RestoreSetgidBit(request, node_id, *changes.mode));
    if (!is_mode_known) {
      co_await request.adapter.scheduler.Sleep(request.session.cluster.timing.permission_check_delay);
      fuse_reply_err(request.handle, ESTALE);
      co_return {};
    }
  }
  // A later writeback would replace the time.
  if (changes.modification_time) CO_RETURN_IF_ERROR(co_await FlushPages(request.adapter, node_id));
  Result<Attributes> attributes = co_await ApplyChanges(request, node_id, changes, info, keeps_size);
  // After a reload, the denial makes the kernel repeat the call.
  if (changes.mode && HasErrorCode(attributes, EPERM) && request.caller.IsUnknown())
    CO_RETURN_IF_ERROR(co_await ReloadChangedGroup(request, node_id));
  // Before it changes a set-id file, the kernel sends a request that equals chown(-1, -1). The change itself
  // then clears the bits.
  if (field_mask == 0 && HasErrorCode(attributes, EPERM) && !request.GetNode(node_id).writers.expired() &&
      co_await PrecedesContentChange(request, node_id))
    attributes = co_await GetAttributes(request.session, request.GetFileId(node_id));
  // The chown has been applied. A move recalls the name too, and its leases end in an outage.
  if (attributes && changes.user_id && S_ISDIR(attributes->mode))
    std::ignore = co_await RecallCachedName(request.adapter, attributes->file_id);
  if (attributes && !changes.size)
    attributes = co_await PrepareAppliedReply(request, node_id, *attributes, resize);
  if (attributes && (changes.mode || changes.user_id || changes.group_id)) {
    // The kernel never discards this reply.
    request.GetNode(node_id).permissions.reset();
    request.GetNode(node_id).permissions_current_time = TimePoint::min();
    request.GetNode(node_id).owner_current_time = TimePoint::min();
  }
  co_return SendAttributes(request, node_id, attributes);
}

Task<Result<>> HandleReadlink(Request& request, fuse_ino_t node_id) {
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await ReadSymlink(request.session, request.GetFileId(node_id)));
  fuse_reply_readlink(request.handle, target.c_str());
  co_return {};
}

}  // namespace

void AddAttributeHandlers(fuse_lowlevel_ops& operations) {
  // The permission check of a change starts with getattr, and must fail with EROFS if there is no quorum.
  operations.getattr = DispatchRequest<HandleGetattr, RequestKind::kChange>;
  operations.setattr = DispatchRequest<HandleSetattr, RequestKind::kChange>;
  operations.readlink = DispatchRequest<HandleReadlink, RequestKind::kRead>;
}

}  // namespace mendfs::fuse
