// Requests that look up, add, remove or move a name.
#include <cstdio>
#include <string>
#include <utility>

#include "client/operations.h"
#include "fuse/conversions.h"
#include "fuse/handlers.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// Every reply that gives the kernel a node must be counted in the node table.
void ReplyEntry(const Request& request, const NodeLocation& location, fuse_entry_param entry) {
  NodeTable& nodes = request.adapter.nodes;
  if (S_ISDIR(entry.attr.st_mode)) {
    entry.ino = nodes.AddDirectoryReference(location, entry.attr.st_ino);
  } else {
    nodes.AddFileReference(entry.ino);
  }
  if (fuse_reply_entry(request.handle, &entry) != 0) nodes.DropReferences(entry.ino, 1);
}

Result<> ReplyNewEntry(const Request& request, const NodeLocation& location,
                       const Result<Attributes>& attributes) {
  return attributes.map(
      [&](const Attributes& value) { ReplyEntry(request, location, ConvertToEntry(value)); });
}

void HandleForget(fuse_req_t handle, fuse_ino_t node_id, uint64_t reference_count) {
  static_cast<Adapter*>(fuse_req_userdata(handle))->nodes.DropReferences(node_id, reference_count);
  fuse_reply_none(handle);
}

Task<Result<Attributes>> LookUpAfterWrites(Request& request, const Location& location) {
  WriteBuffer& buffer = request.adapter.write_buffer;
  if (!buffer.IsEmpty()) {
    CO_ASSIGN_OR_RETURN(const DirectoryEntry entry, co_await LookUpEntry(request.session, request.credentials,
                                                                         location, LookupPurpose::kCreate));
    co_await buffer.Flush(entry.file_id);
  }
  co_return co_await LookUp(request.session, request.credentials, location, LookupPurpose::kCreate);
}

Task<Result<>> HandleLookup(Request& request, fuse_ino_t parent, std::string name) {
  request.ConfirmEarlierReplies();
  // The kernel looks a name up before it creates it, and does not say so.
  const Location location{request.GetFileId(parent), std::move(name)};
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await LookUpAfterWrites(request, location));
  LeaseExport& leases = request.adapter.leases;
  const Duration entry_timeout =
      S_ISDIR(attributes.mode)
          ? leases.ExportDirectoryEntry(location, attributes.file_id, request.GetThreadId())
          : Duration();
  const auto leased = leases.ExportAttributes(attributes.file_id);
  fuse_entry_param entry = ConvertToEntry(leased ? leased->attributes : attributes);
  if (leased) entry.attr_timeout = ConvertToSeconds(leased->timeout);
  entry.entry_timeout = ConvertToSeconds(entry_timeout);
  ReplyEntry(request, {parent, location.name}, entry);
  co_return {};
}

Task<Result<>> CreateAndReply(Request& request, fuse_ino_t parent, std::string name, NewFile file) {
  const Location location{request.GetFileId(parent), std::move(name)};
  co_return ReplyNewEntry(request, {parent, location.name},
                          co_await Create(request.session, request.credentials, location, file));
}

Task<Result<>> HandleMknod(Request& request, fuse_ino_t parent, const char* name, mode_t mode, dev_t device) {
  return CreateAndReply(request, parent, name, {.mode = mode, .device = device});
}

Task<Result<>> HandleMkdir(Request& request, fuse_ino_t parent, const char* name, mode_t mode) {
  return CreateAndReply(request, parent, name, {.mode = S_IFDIR | mode});
}

Task<Result<>> HandleSymlink(Request& request, fuse_ino_t parent, const char* name, const char* target) {
  return CreateAndReply(request, parent, name, {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target});
}

Task<Result<>> HandleLink(Request& request, fuse_ino_t node_id, fuse_ino_t parent, std::string name) {
  const Location location{request.GetFileId(parent), std::move(name)};
  co_return ReplyNewEntry(
      request, {parent, location.name},
      co_await CreateHardLink(request.session, request.credentials, request.GetFileId(node_id), location));
}

void DispatchSymlink(fuse_req_t handle, const char* target, fuse_ino_t parent, const char* name) {
  DispatchRequest<HandleSymlink, RequestKind::kChange>(handle, parent, name, target);
}

template <auto Remove>
Task<Result<>> HandleRemove(Request& request, fuse_ino_t parent, std::string name) {
  request.ConfirmEarlierReplies();
  const Location location{request.GetFileId(parent), std::move(name)};
  co_return request.ReplyEmpty(co_await Remove(request.session, request.credentials, location));
}

Task<Result<>> HandleRename(Request& request, fuse_ino_t source_parent, std::string source_name,
                            fuse_ino_t destination_parent, std::string destination_name, unsigned flags) {
  request.ConfirmEarlierReplies();
  if (flags != 0 && flags != RENAME_NOREPLACE) co_return MakeError(EINVAL);
  const Location source{request.GetFileId(source_parent), std::move(source_name)};
  const Location destination{request.GetFileId(destination_parent), std::move(destination_name)};
  const RenameMode mode = flags == 0 ? RenameMode::kReplace : RenameMode::kNoReplace;
  const Result<> result = co_await Rename(request.session, request.credentials, source, destination, mode);
  if (result)
    request.adapter.nodes.MoveNode({source_parent, source.name}, {destination_parent, destination.name});
  co_return request.ReplyEmpty(result);
}

}  // namespace

void AddNameHandlers(fuse_lowlevel_ops& operations) {
  // A lookup may be the first step of a create, which must fail with EROFS if there is no quorum.
  operations.lookup = DispatchRequest<HandleLookup, RequestKind::kChange>;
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
