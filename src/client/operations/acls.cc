#include "client/operations/acls.h"

#include "client/change_times.h"
#include "client/inodes.h"
#include "client/permissions.h"
#include "protocol/stored_acl.h"
#include "protocol/value_rules.h"

namespace mendfs {
namespace {

size_t CountAclBytes(const Inode& inode, AclType type) {
  const std::string* bytes = FindEncodedAcl(inode.extended_attributes, type);
  return bytes != nullptr ? bytes->size() : 0;
}

// Like chmod, a new access ACL clears the set-gid bit unless the caller could set that.
Result<> ClearSetgidBit(const Credentials& credentials, Inode& inode,
                        std::optional<bool> kernel_keeps_setgid) {
  if ((inode.mode & S_ISGID) == 0) return {};
  std::optional<bool> keeps_setgid = MayKeepSetgid(credentials, GetPermissions(inode));
  if (!keeps_setgid && WasOwnerCheckedByKernel(credentials, inode)) keeps_setgid = kernel_keeps_setgid;
  if (!keeps_setgid) return RefuseUnknownCaller(GetPermissions(inode));
  if (!*keeps_setgid) inode.mode &= ~static_cast<uint32_t>(S_ISGID);
  return {};
}

}  // namespace

Task<Result<>> SetAcl(Session& session, const Credentials& credentials, FileId file_id, AclType type, Acl acl,
                      std::optional<bool> kernel_keeps_setgid) {
  CO_RETURN_IF_ERROR(CheckAcl(acl));
  co_return co_await UpdateInode(session, file_id, [&](Proposal& proposal, const Inode& current) -> Result<> {
    if (S_ISLNK(current.mode)) return MakeError(EOPNOTSUPP, "a symbolic link has no ACL");
    if (type == AclType::kDefault && !S_ISDIR(current.mode))
      return acl.empty() ? Result<>() : MakeError(EACCES, "only a directory has a default ACL");
    if (!WasOwnerCheckedByKernel(credentials, current) && !IsOwnerOrCapable(credentials, current))
      return MakeError(EPERM);
    if (acl.empty() && CountAclBytes(current, type) == 0) return {};
    Inode changed{.mode = current.mode,
                  .user_id = current.user_id,
                  .group_id = current.group_id,
                  .extended_attributes = current.extended_attributes};
    if (type == AclType::kDefault) {
      StoreAcl(changed.extended_attributes, type, acl);
    } else {
      if (!acl.empty()) RETURN_IF_ERROR(ClearSetgidBit(credentials, changed, kernel_keeps_setgid));
      StoreAccessAcl(changed, acl);
    }
    RETURN_IF_ERROR(CheckAttributeBytes(changed.extended_attributes));
    const bool is_larger = CountAclBytes(changed, type) > CountAclBytes(current, type);
    RETURN_IF_ERROR(proposal.RequireSpace(is_larger ? SpaceNeed::kData : SpaceNeed::kInPlaceChange));
    Inode& inode = ModifyInode(proposal);
    inode.mode = changed.mode;
    inode.extended_attributes = std::move(changed.extended_attributes);
    AdvanceChangeTime(session, inode);
    return {};
  });
}

}  // namespace mendfs
