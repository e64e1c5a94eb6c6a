// Requests that read or change the attributes of a file.
#include <string>

#include "client/operations.h"
#include "fuse/conversions.h"
#include "fuse/handlers.h"
#include "fuse/lock_handlers.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

Result<> ReplyAttributes(const Request& request, const Result<Attributes>& attributes,
                         Duration timeout = {}) {
  return attributes.map([&](const Attributes& value) {
    const struct stat status = ConvertToStat(value);
    fuse_reply_attr(request.handle, &status, ConvertToSeconds(timeout));
  });
}

Task<Result<>> HandleGetattr(Request& request, fuse_ino_t node_id, FileInfo /*info*/) {
  request.ConfirmEarlierReplies();
  const FileId file_id = request.GetFileId(node_id);
  if (request.created_file && request.created_file->file_id == file_id)
    co_return ReplyAttributes(request, *request.created_file);
  auto leased = request.adapter.leases.ExportAttributes(file_id);
  if (!leased) {
    const Result<Attributes> attributes = co_await GetAttributes(request.session, file_id);
    leased = request.adapter.leases.ExportAttributes(file_id);
    if (!leased) co_return ReplyAttributes(request, attributes);
  }
  co_return ReplyAttributes(request, leased->attributes, leased->timeout);
}

Task<Result<>> HandleSetattr(Request& request, fuse_ino_t node_id, struct stat status, int field_mask,
                             FileInfo info) {
  // The kernel passes a file handle only for ftruncate, and has checked that it is open for writing.
  co_return ReplyAttributes(
      request, co_await SetAttributes(request.session, request.credentials, request.GetFileId(node_id),
                                      ConvertToChanges(status, field_mask), info.has_value(),
                                      MakeLockFence(request, node_id, info)));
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
