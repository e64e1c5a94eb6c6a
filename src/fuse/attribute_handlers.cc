// Requests that read or change the attributes of a file.
#include <string>

#include "client/operations.h"
#include "fuse/conversions.h"
#include "fuse/handlers.h"
#include "fuse/lock_handlers.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

Result<> ReplyAttributes(const Request& request, const Result<Attributes>& attributes) {
  return attributes.map([&request](const Attributes& value) {
    const struct stat status = ConvertToStat(value);
    fuse_reply_attr(request.handle, &status, /*attr_timeout=*/0);
  });
}

Task<Result<>> HandleGetattr(Request& request, fuse_ino_t node_id, FileInfo /*info*/) {
  co_return ReplyAttributes(request, co_await GetAttributes(request.session, ConvertToFileId(node_id)));
}

Task<Result<>> HandleSetattr(Request& request, fuse_ino_t node_id, struct stat status, int field_mask,
                             FileInfo info) {
  // The kernel passes a file handle only for ftruncate, and has checked that it is open for writing.
  co_return ReplyAttributes(
      request, co_await SetAttributes(request.session, request.credentials, ConvertToFileId(node_id),
                                      ConvertToChanges(status, field_mask), info.has_value(),
                                      MakeLockFence(request, node_id, info)));
}

Task<Result<>> HandleAccess(Request& request, fuse_ino_t node_id, int access_mask) {
  CO_RETURN_IF_ERROR(
      co_await CheckAccess(request.session, request.credentials, ConvertToFileId(node_id), access_mask));
  co_return request.ReplyEmpty({});
}

Task<Result<>> HandleReadlink(Request& request, fuse_ino_t node_id) {
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await ReadSymlink(request.session, ConvertToFileId(node_id)));
  fuse_reply_readlink(request.handle, target.c_str());
  co_return {};
}

}  // namespace

void AddAttributeHandlers(fuse_lowlevel_ops& operations) {
  operations.getattr = DispatchRequest<HandleGetattr, RequestKind::kRead>;
  operations.setattr = DispatchRequest<HandleSetattr, RequestKind::kChange>;
  operations.access = DispatchRequest<HandleAccess, RequestKind::kRead>;
  operations.readlink = DispatchRequest<HandleReadlink, RequestKind::kRead>;
}

}  // namespace mendfs::fuse
