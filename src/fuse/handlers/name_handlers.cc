// Requests that look up, add, remove or move a name.
#include <cstdio>
#include <fstream>
#include <string>
#include <utility>

#include "client/inodes.h"
#include "client/operations.h"
#include "client/permissions.h"
#include "client/projects/trash.h"
#include "fuse/caller/call_age.h"
#include "fuse/caller/caller_fences.h"
#include "fuse/conversions.h"
#include "fuse/directory_moves.h"
#include "fuse/handlers/handlers.h"
#include "fuse/name_races.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/mapped_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/resizes.h"
#include "fuse/page_cache/writeback.h"
#include "fuse/permission_reloads.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// `node_id` comes from NodeTable::AddReference.
void ReplyEntry(const Request& request, NodeId node_id, const Attributes& attributes,
                Duration attribute_timeout = {}, Duration entry_timeout = {}) {
  RecordAttributes(request.adapter, node_id, attributes, request.caller.GetArrivalTime());
  fuse_entry_param entry = ConvertToEntry(node_id, attributes);
  entry.attr_timeout = ConvertToSeconds(RecordAttributeTimeout(request, node_id, attribute_timeout));
  entry.entry_timeout = ConvertToSeconds(entry_timeout);
  if (fuse_reply_entry(request.handle, &entry) != 0) request.adapter.nodes.DropReferences(node_id, 1);
}

Result<> ReplyNewEntry(const Request& request, const NodeLocation& location,
                       const Result<Attributes>& attributes) {
  return attributes.map([&](const Attributes& value) {
    NodeTable& nodes = request.adapter.nodes;
    const FoundLink directory{value.file_id, {}, /*is_directory=*/true, location, NodeLink()};
    ReplyEntry(request,
               S_ISDIR(value.mode) ? nodes.AddReference(directory) : nodes.AddReference(value.file_id),
               value);
  });
}

// ReplyError would take this error for the removal of the request's directory. A call by name is repeated.
Result<> ReplyStale(const Request& request) {
  fuse_reply_err(request.handle, ESTALE);
  return {};
}

void HandleForget(fuse_req_t handle, fuse_ino_t node_id, uint64_t reference_count) {
  static_cast<Adapter*>(fuse_req_userdata(handle))->nodes.DropReferences(node_id, reference_count);
  fuse_reply_none(handle);
}

Task<Result<Attributes>> LookUpAfterWrites(Request& request, const Location& location, OperationId& link_id) {
  WriteBuffer& buffer = request.adapter.write_buffer;
  if (!buffer.IsEmpty()) {
    CO_ASSIGN_OR_RETURN(const DirectoryEntry entry, co_await LookUpEntry(request.session, request.credentials,
                                                                         location, LookupPurpose::kCreate));
    CO_RETURN_IF_ERROR(co_await buffer.Flush(entry.file_id));
  }
  // The kernel looks a name up before it creates it, and does not say so.
  co_return co_await LookUp(request.session, request.credentials, location, LookupPurpose::kCreate, &link_id);
}

Task<NodeId> AddLookupReference(Request& request, const Attributes& attributes, FoundLink found,
                                const LookupRecord& previous_lookup) {
  NodeTable& nodes = request.adapter.nodes;
  found.file_id = attributes.file_id;
  found.is_directory = S_ISDIR(attributes.mode);
  if (found.is_directory) found.link_id = {};
  // The kernel's inode connects the users of a FIFO or a socket, so only a likely rename may get an alias.
  if (request.GetThreadId() != LeaseExport::kUnknownThreadId || S_ISFIFO(attributes.mode) ||
      S_ISSOCK(attributes.mode))
    found.rename_source = NodeLink();
  if (co_await MayHideLostSource(request, previous_lookup, found))
    found.rename_source = NodeLink{previous_lookup.link.node_id, found.link_id};
  const bool is_private = found.is_directory && co_await IsRetriedTarget(request, found.location);
  if (!request.adapter.directory_moves.empty()) co_await WaitForDentryMoves(request.adapter, found.file_id);
  const NodeId node_id = is_private ? nodes.AddPrivateReference(found.file_id) : nodes.AddReference(found);
  request.GetThreadHistory().FinishLookup(found.location, {node_id, found.link_id});
  co_return node_id;
}

// `node_id` comes from NodeTable::AddReference.
Task<Result<>> UpdateAndReplyEntry(Request& request, NodeId node_id) {
  Result<Attributes> attributes = co_await UpdateNode(request, node_id, ReplyUse::kPermissions);
  if (request.GetNode(node_id).IsOutdated()) attributes = MakeError(ESTALE);
  if (!attributes) request.adapter.nodes.DropReferences(node_id, 1);
  if (HasErrorCode(attributes, ESTALE)) co_return ReplyStale(request);
  CO_RETURN_IF_ERROR(attributes);
  ReplyEntry(request, node_id, *attributes, ExportUpdatedAttributes(request.adapter, *attributes));
  co_return {};
}

// To resolve a file handle, the kernel looks up "." in a node that it has forgotten, and ".." in a directory.
Task<Result<>> LookUpDotName(Request& request, fuse_ino_t node_id, std::string name) {
  NodeTable& nodes = request.adapter.nodes;
  FileId file_id = request.GetFileId(node_id);
  if (name == "..") {
    const Location location{file_id, name};
    CO_ASSIGN_OR_RETURN(const DirectoryEntry parent, co_await LookUpEntry(request.session, {}, location));
    file_id = parent.file_id;
    // The directory has been moved out of the mounted subdirectory.
    if (file_id == kRootId && nodes.GetRootId() != kRootId) co_return ReplyStale(request);
  } else if (node_id < kAliasIdLimit || request.adapter.notifier.HasThread(request.GetThreadId())) {
    co_return ReplyStale(request);
  }
  const Result<Attributes> attributes = co_await GetAttributes(request.session, file_id);
  const NodeTable::NodeIds known_ids = nodes.GetNodeIds(file_id);
  // A second kernel inode would have its own pages.
  const bool has_other_node = name == "." && !known_ids.empty() && known_ids.front() != node_id;
  if (HasErrorCode(attributes, ESTALE) || has_other_node) co_return ReplyStale(request);
  CO_RETURN_IF_ERROR(attributes);
  if (attributes->link_count == 0 && known_ids.empty()) {
    const Result<InodePointer> inode = co_await ReadInode(request.session, file_id);
    if (!inode || IsKeptOnlyByTrash(request.session, **inode) || !nodes.GetNodeIds(file_id).empty())
      co_return ReplyStale(request);
  }
  const NodeId found_id = nodes.AddReference(file_id);
  if (NeedsUpdateBeforeReply(request, found_id)) co_return co_await UpdateAndReplyEntry(request, found_id);
  ReplyEntry(request, found_id, *attributes);
  co_return {};
}

// The kernel turns every error but ENOMEM into ESTALE, which tells an NFS client that the file is deleted.
Task<Result<>> HandleDotLookup(Request& request, fuse_ino_t node_id, std::string name) {
  const Result<> result = co_await LookUpDotName(request, node_id, std::move(name));
  if (result || HasErrorCode(result, ESTALE) || HasErrorCode(result, ENOENT)) co_return result;
  request.LogError(result.error());
  fuse_reply_err(request.handle, ENOMEM);
  co_return {};
}

// The kernel does not repeat mkdir, mknod or symlink after ESTALE from the lookup of the new name. It checks
// the directory again before it sends their request.
Task<Result<>> ReplyToDeniedLookup(Request& request, const Location& location, NodeLocation node_location) {
  int error_code = EACCES;
  // The kernel denies the search of any other caller itself.
  if (request.caller.IsSquashed() && request.adapter.detaches_after_failed_lookup &&
      request.adapter.nodes.HasDirectoryAt(node_location))
    error_code = ENOMEM;
  if (co_await request.caller.WaitForNewCheck()) {
    const Result<DirectoryEntry> entry =
        co_await LookUpEntry(request.session, {}, location, LookupPurpose::kCreate);
    error_code = HasErrorCode(entry, ENOENT) ? ENOENT : ESTALE;
  }
  fuse_reply_err(request.handle, error_code);
  co_return {};
}

Task<Result<>> HandleLookup(Request& request, fuse_ino_t parent, std::string name) {
  request.ConfirmEarlierReplies();
  Adapter& adapter = request.adapter;
  FoundLink found{.location = {parent, name}};
  ThreadHistory& history = request.GetThreadHistory();
  const LookupRecord previous_lookup =
      history.StartLookup({found.location, name, adapter.nodes.GetChangeCount(parent).value_or(0)});
  // An older kernel repeats a failed lookup of a cached name, which must not wait for the outage timeout
  // again.
  request.call.is_refused = adapter.scheduler.GetTime() < history.repeated_lookup_deadline;
  request.call.queue_duration = GetCallAge(request, parent);
  RecordLookupAfterProbe(request);
  if (!co_await CheckRenameCycle(request, previous_lookup, found.location)) co_return {};
  if (co_await HasLeftMountRoot(request, parent)) co_return ReplyStale(request);
  const Location location{request.GetFileId(parent), std::move(name)};
  Result<Attributes> attributes = co_await LookUpAfterWrites(request, location, found.link_id);
  RecordTargetLookup(request, found.location);
  if (!attributes) RecordFailedLookup(request, found.location);
  if (HasErrorCode(attributes, EROFS) && adapter.detaches_after_failed_lookup &&
      !request.call.was_interrupted) {
    request.GetThreadHistory().repeated_lookup_deadline =
        adapter.scheduler.GetTime() + request.session.cluster.timing.GetRefusalGap();
    if (adapter.nodes.HasDirectoryAt(found.location)) {
      request.LogError(attributes.error());
      attributes.error().code = ENOMEM;
    }
  }
  if (HasErrorCode(attributes, EACCES))
    co_return co_await ReplyToDeniedLookup(request, location, found.location);
  CO_RETURN_IF_ERROR(attributes);
  // The mounted subdirectory has been moved into a directory that has left it.
  if (attributes->file_id == adapter.nodes.GetRootId()) co_return ReplyStale(request);
  co_await DetachChangedNode(adapter, *attributes);
  const NodeId node_id = co_await AddLookupReference(request, *attributes, found, previous_lookup);
  RecordFileName(request.GetNode(node_id), location.name);
  if (S_ISDIR(attributes->mode)) adapter.nodes.SetDirectoryName(node_id, location.name);
  if (NeedsUpdateBeforeReply(request, node_id)) co_return co_await UpdateAndReplyEntry(request, node_id);
  // A private alias is not at the location. With a cached name, the kernel alone would check the search
  // permission of a squashed caller.
  const Duration entry_timeout =
      S_ISDIR(attributes->mode) && adapter.nodes.FindNode(found.location) == node_id &&
              !adapter.squashes_root && MayExportName(adapter, parent)
          ? adapter.leases.ExportDirectoryEntry(location, attributes->file_id, request.GetThreadId())
          : Duration();
  if (entry_timeout > Duration::zero()) {
    adapter.nodes.PinLinks(node_id);
    RecordExportedName(adapter, parent, entry_timeout);
    RecordCachedName(adapter, node_id, entry_timeout);
  }
  const auto leased = adapter.leases.ExportAttributes(attributes->file_id);
  ReplyEntry(request, node_id, leased ? leased->attributes : *attributes,
             leased ? leased->timeout : Duration(), entry_timeout);
  co_return {};
}

Task<Result<>> CreateAndReply(Request& request, fuse_ino_t parent, std::string name, NewFile file) {
  if (request.caller.IsSquashed() && (S_ISCHR(file.mode) || S_ISBLK(file.mode))) co_return MakeError(EPERM);
  const Location location{request.GetFileId(parent), std::move(name)};
  co_return ReplyNewEntry(request, {parent, location.name},
                          co_await Create(request.session, request.credentials, location, file));
}

Task<Result<>> HandleMknod(Request& request, fuse_ino_t parent, const char* name, mode_t mode, dev_t device) {
  return CreateAndReply(request, parent, name, {.mode = mode, .device = device, .umask = request.GetUmask()});
}

Task<Result<>> HandleMkdir(Request& request, fuse_ino_t parent, const char* name, mode_t mode) {
  return CreateAndReply(request, parent, name, {.mode = S_IFDIR | mode, .umask = request.GetUmask()});
}

Task<Result<>> HandleSymlink(Request& request, fuse_ino_t parent, const char* name, const char* target) {
  return CreateAndReply(request, parent, name, {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target});
}

// A new name publishes the file, also for a program that has ignored the error of close.
Task<Result<>> WaitForPublishedContent(Adapter& adapter, NodeId node_id) {
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  CO_RETURN_IF_ERROR(co_await adapter.write_buffer.Flush(file_id));
  if (adapter.write_buffer.HasLostWrite(file_id))
    CO_RETURN_IF_ERROR(co_await adapter.write_buffer.CheckIsRewritten(file_id));
  co_return co_await WaitForPublishedPages(adapter, node_id);
}

// The kernel has applied fs.protected_hardlinks to root instead of the squashed caller.
Task<Result<>> CheckSquashedLink(const Request& request, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(request.session, file_id));
  const bool is_safe_source = S_ISREG(inode->mode) && (inode->mode & S_ISUID) == 0 &&
                              (inode->mode & (S_ISGID | S_IXGRP)) != (S_ISGID | S_IXGRP) &&
                              CheckPermission(request.credentials, *inode, R_OK | W_OK);
  if (inode->user_id == request.credentials.user_id || is_safe_source) co_return {};
  co_return MakeResult(std::ifstream("/proc/sys/fs/protected_hardlinks").get() == '0' ? 0 : EPERM);
}

Task<Result<>> HandleLink(Request& request, fuse_ino_t node_id, fuse_ino_t parent, std::string name) {
  if (request.caller.IsSquashed())
    CO_RETURN_IF_ERROR(co_await CheckSquashedLink(request, request.GetFileId(node_id)));
  CO_RETURN_IF_ERROR(co_await WaitForPublishedContent(request.adapter, node_id));
  request.caller.AddCheckedNode(parent);
  const Location location{request.GetFileId(parent), std::move(name)};
  CO_ASSIGN_OR_RETURN(
      const Attributes attributes,
      co_await CreateHardLink(request.session, request.credentials, request.GetFileId(node_id), location));
  // The reply names the file's first node.
  const NodeId reply_node_id = request.adapter.nodes.AddReference(attributes.file_id);
  std::optional<ResizeRequest> resize;
  ReplyEntry(request, reply_node_id,
             co_await PrepareAppliedReply(request, reply_node_id, attributes, resize));
  co_return {};
}

void DispatchLookup(fuse_req_t handle, fuse_ino_t parent, const char* name) {
  if (IsDotName(name)) {
    DispatchRequest<HandleDotLookup, RequestKind::kRead>(handle, parent, name);
  } else {
    // A lookup may be the first step of a create, which must fail with EROFS if there is no quorum.
    DispatchRequest<HandleLookup, RequestKind::kChange>(handle, parent, name);
  }
}

void DispatchSymlink(fuse_req_t handle, const char* target, fuse_ino_t parent, const char* name) {
  DispatchRequest<HandleSymlink, RequestKind::kChange>(handle, parent, name, target);
}

template <auto Remove>
Task<Result<>> HandleRemove(Request& request, fuse_ino_t parent, std::string name) {
  request.ConfirmEarlierReplies();
  const NodeLocation target{parent, name};
  request.caller.AddCheckedEntry(target);
  const Location location{request.GetFileId(parent), std::move(name)};
  const auto remove = [&] { return Remove(request.session, request.credentials, location); };
  const auto remove_under_locks = [&] {
    return ChangeUnderLocks(request, MakeEntryKey(location.directory_id, location.name), remove);
  };
  CO_ASSIGN_OR_RETURN(const bool is_applied, co_await ChangeTarget(request, target, remove_under_locks));
  if (!is_applied) co_return {};
  request.adapter.nodes.RecordRemoval(target);
  co_return request.ReplyEmpty({});
}

Task<Result<>> HandleRename(Request& request, fuse_ino_t source_parent, std::string source_name,
                            fuse_ino_t destination_parent, std::string destination_name, unsigned flags) {
  request.ConfirmEarlierReplies();
  if (flags != 0 && flags != RENAME_NOREPLACE) co_return MakeError(EINVAL);
  const NodeLocation origin{source_parent, source_name};
  const NodeLocation target{destination_parent, destination_name};
  const NodeLink moved_link = FindKernelLink(request, origin);
  CO_RETURN_IF_ERROR(co_await WaitForPublishedContent(request.adapter, moved_link.node_id));
  request.caller.AddCheckedNode(destination_parent);
  request.caller.AddCheckedEntry(origin);
  request.caller.AddCheckedEntry(target);
  const Location source{request.GetFileId(source_parent), std::move(source_name)};
  const Location destination{request.GetFileId(destination_parent), std::move(destination_name)};
  const RenameMode mode = flags == 0 ? RenameMode::kReplace : RenameMode::kNoReplace;
  const auto list_ancestors = [&] { return request.adapter.nodes.ListAncestors(destination_parent); };
  const auto rename = [&] {
    return Rename(request.session, request.credentials, source, destination, mode, list_ancestors);
  };
  const auto rename_under_locks = [&] {
    return ChangeUnderLocks(request, MakeEntryKey(destination.directory_id, destination.name), rename);
  };
  CO_ASSIGN_OR_RETURN(const bool is_applied, co_await ChangeTarget(request, target, rename_under_locks));
  if (!is_applied) co_return {};
  request.adapter.nodes.MoveLink(origin, target, moved_link);
  co_return request.ReplyEmpty({});
}

}  // namespace

void AddNameHandlers(fuse_lowlevel_ops& operations) {
  operations.lookup = DispatchLookup;
  operations.forget = HandleForget;
  operations.mknod = DispatchRequest<HandleMknod, RequestKind::kChange>;
  operations.mkdir = DispatchRequest<HandleMkdir, RequestKind::kChange>;
  operations.symlink = DispatchSymlink;
  operations.link = DispatchRequest<HandleLink, RequestKind::kChange>;
  operations.unlink = DispatchRequest<HandleRemove<Unlink>, RequestKind::kChange>;
  operations.rmdir = DispatchRequest<HandleRemove<RemoveDirectory>, RequestKind::kChange>;
  operations.rename = DispatchRequest<HandleRename, RequestKind::kChange>;
}

}  // namespace mendfs::fuse
