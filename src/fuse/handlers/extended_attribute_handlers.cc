// Requests that read or change extended attributes.
#include <linux/limits.h>
#include <sys/xattr.h>

#include <string>
#include <utility>
#include <vector>

#include "client/operations.h"
#include "client/operations/acls.h"
#include "fuse/conversions.h"
#include "fuse/handlers/handlers.h"
#include "fuse/kernel_acls.h"
#include "fuse/mount.h"
#include "fuse/page_cache/resizes.h"
#include "fuse/request.h"
#include "protocol/stored_acl.h"
#include "protocol/value_rules.h"

namespace mendfs::fuse {
namespace {

// A capacity of 0 asks for the size.
Result<> ReplyBytes(const Request& request, std::string_view bytes, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request.handle, bytes.size());
  } else if (bytes.size() <= capacity) {
    fuse_reply_buf(request.handle, bytes.data(), bytes.size());
  } else {
    return MakeError(ERANGE);
  }
  return {};
}

std::string FormatOptions(const Adapter& adapter) {
  return fmt::format("outage_timeout={},{}{}{}{}{}{}", adapter.session.cluster.timing.outage_timeout / 1s,
                     adapter.session.reader.UsesLeases() ? "never_paused" : "no_leases",
                     adapter.buffers_writes ? ",buffered_writes" : "",
                     adapter.caches_reads ? ",cached_reads" : "",
                     adapter.leases.scope == LeaseExport::Scope::kEverything ? ",cached_paths" : "",
                     adapter.squashes_root ? ",root_squash" : "",
                     adapter.subdirectory.empty() ? "" : ",subdirectory=" + adapter.subdirectory);
}

Task<Result<>> HandleGetxattr(Request& request, fuse_ino_t node_id, std::string name, size_t capacity) {
  if (name == kOptionsAttributeName) co_return ReplyBytes(request, FormatOptions(request.adapter), capacity);
  if (name == kCountersAttributeName) {
    // The report may grow between the query of its size and the read.
    co_return ReplyBytes(
        request,
        capacity == 0 ? std::string(XATTR_SIZE_MAX, ' ') : FormatCounters(request.session.cluster.tracer),
        capacity);
  }
  if (request.caller.IsSquashed() && IsTrustedAttributeName(name)) co_return MakeError(ENODATA);
  // The kernel announces a truncation, chown, fallocate or copy_file_range with this request.
  if (name == "security.capability" && capacity == 0) co_await PrepareResize(request, node_id);
  CO_ASSIGN_OR_RETURN(const std::string value,
                      co_await GetExtendedAttribute(request.session, request.credentials,
                                                    request.GetFileId(node_id), std::move(name)));
  co_return ReplyBytes(request, value, capacity);
}

Task<Result<>> HandleGetAcl(Request& request, fuse_ino_t node_id, AclType type, size_t capacity) {
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await GetNodeAcl(request, node_id, type));
  co_return ReplyBytes(request, bytes, capacity);
}

void DispatchGetxattr(fuse_req_t handle, fuse_ino_t node_id, const char* name, size_t capacity) {
  if (const std::optional<AclType> type = FindAclType(name)) {
    // It may be the permission check of a change, which must fail with EROFS if there is no quorum.
    DispatchRequest<HandleGetAcl, RequestKind::kChange>(handle, node_id, *type, capacity);
  } else {
    DispatchRequest<HandleGetxattr, RequestKind::kRead>(handle, node_id, name, capacity);
  }
}

Task<Result<>> HandleListxattr(Request& request, fuse_ino_t node_id, size_t capacity) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> names,
      co_await ListExtendedAttributes(request.session, request.credentials, request.GetFileId(node_id)));
  std::string list;
  for (const std::string& name : names) list.append(name).push_back('\0');
  co_return ReplyBytes(request, list, capacity);
}

Task<Result<>> SetAndReply(Request& request, fuse_ino_t node_id, std::string name,
                           std::optional<std::string> value, ExistenceCondition condition) {
  if (request.caller.IsSquashed() && IsTrustedAttributeName(name)) co_return MakeError(EPERM);
  co_return request.ReplyEmpty(co_await SetExtendedAttribute(request.session, request.credentials,
                                                             request.GetFileId(node_id), std::move(name),
                                                             std::move(value), condition));
}

Task<Result<>> SetAclAndReply(Request& request, fuse_ino_t node_id, AclType type, Result<Acl> acl,
                              unsigned flags) {
  CO_RETURN_IF_ERROR(acl);
  std::optional<bool> keeps_setgid;
  if (request.adapter.has_extended_setxattr) keeps_setgid = (flags & kClearsSetgidFlag) == 0;
  const Result<> result = co_await SetAcl(request.session, request.credentials, request.GetFileId(node_id),
                                          type, std::move(*acl), keeps_setgid);
  RecordOwnAclChange(request.adapter, request.GetNode(node_id));
  co_return request.ReplyEmpty(result);
}

Task<Result<>> HandleSetxattr(Request& request, fuse_ino_t node_id, const char* name, const char* value,
                              size_t size, unsigned flags) {
  if (const std::optional<AclType> type = FindAclType(name))
    return SetAclAndReply(request, node_id, *type, DecodeAcl({value, size}), flags);
  ExistenceCondition condition = ExistenceCondition::kNone;
  if ((flags & XATTR_CREATE) != 0) condition = ExistenceCondition::kAbsent;
  if ((flags & XATTR_REPLACE) != 0) condition = ExistenceCondition::kPresent;
  return SetAndReply(request, node_id, name, std::string(value, size), condition);
}

Task<Result<>> HandleRemovexattr(Request& request, fuse_ino_t node_id, const char* name) {
  if (const std::optional<AclType> type = FindAclType(name))
    return SetAclAndReply(request, node_id, *type, Acl(), /*flags=*/0);
  return SetAndReply(request, node_id, name, std::nullopt, ExistenceCondition::kPresent);
}

}  // namespace

void AddExtendedAttributeHandlers(fuse_lowlevel_ops& operations) {
  operations.getxattr = DispatchGetxattr;
  operations.listxattr = DispatchRequest<HandleListxattr, RequestKind::kRead>;
  operations.setxattr = DispatchRequest<HandleSetxattr, RequestKind::kChange>;
  operations.removexattr = DispatchRequest<HandleRemovexattr, RequestKind::kChange>;
}

}  // namespace mendfs::fuse
