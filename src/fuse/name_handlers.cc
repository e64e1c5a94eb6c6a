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

Result<> ReplyEntry(const Request& request, const Result<Attributes>& attributes) {
  return attributes.map([&request](const Attributes& value) {
    const fuse_entry_param entry = ConvertToEntry(value);
    fuse_reply_entry(request.handle, &entry);
  });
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
  // The kernel looks a name up before it creates it, and does not say so.
  const Location location{ConvertToFileId(parent), std::move(name)};
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await LookUpAfterWrites(request, location));
  LeaseExport& leases = request.adapter.leases;
  const auto leased = leases.ExportAttributes(attributes.file_id);
  fuse_entry_param entry = ConvertToEntry(leased ? leased->attributes : attributes);
  if (leased) entry.attr_timeout = ConvertToSeconds(leased->timeout);
  if (S_ISDIR(attributes.mode))
    entry.entry_timeout = ConvertToSeconds(leases.ExportDirectoryEntry(location, attributes.file_id));
  fuse_reply_entry(request.handle, &entry);
  co_return {};
}

Task<Result<>> CreateAndReply(Request& request, fuse_ino_t parent, std::string name, NewFile file) {
  const Location location{ConvertToFileId(parent), std::move(name)};
  co_return ReplyEntry(request, co_await Create(request.session, request.credentials, location, file));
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
  const Location location{ConvertToFileId(parent), std::move(name)};
  co_return ReplyEntry(request, co_await CreateHardLink(request.session, request.credentials,
                                                        ConvertToFileId(node_id), location));
}

void DispatchSymlink(fuse_req_t handle, const char* target, fuse_ino_t parent, const char* name) {
  DispatchRequest<HandleSymlink, RequestKind::kChange>(handle, parent, name, target);
}

template <auto Remove>
Task<Result<>> HandleRemove(Request& request, fuse_ino_t parent, std::string name) {
  const Location location{ConvertToFileId(parent), std::move(name)};
  co_return request.ReplyEmpty(co_await Remove(request.session, request.credentials, location));
}

Task<Result<>> HandleRename(Request& request, fuse_ino_t source_parent, std::string source_name,
                            fuse_ino_t destination_parent, std::string destination_name, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE) co_return MakeError(EINVAL);
  const Location source{ConvertToFileId(source_parent), std::move(source_name)};
  const Location destination{ConvertToFileId(destination_parent), std::move(destination_name)};
  const RenameMode mode = flags == 0 ? RenameMode::kReplace : RenameMode::kNoReplace;
  co_return request.ReplyEmpty(
      co_await Rename(request.session, request.credentials, source, destination, mode));
}

}  // namespace

void AddNameHandlers(fuse_lowlevel_ops& operations) {
  // A lookup may be the first step of a create, which must fail with EROFS if there is no quorum.
  operations.lookup = DispatchRequest<HandleLookup, RequestKind::kChange>;
  operations.mknod = DispatchRequest<HandleMknod, RequestKind::kChange>;
  operations.mkdir = DispatchRequest<HandleMkdir, RequestKind::kChange>;
  operations.symlink = DispatchSymlink;
  operations.link = DispatchRequest<HandleLink, RequestKind::kChange>;
  operations.unlink = DispatchRequest<HandleRemove<Unlink>, RequestKind::kChange>;
  operations.rmdir = DispatchRequest<HandleRemove<RemoveDirectory>, RequestKind::kChange>;
  operations.rename = DispatchRequest<HandleRename, RequestKind::kChange>;
}

}  // namespace mendfs::fuse
