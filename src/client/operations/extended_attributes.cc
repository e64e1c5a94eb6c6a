// Extended attributes, which are stored in the inode.
#include <algorithm>

#include "client/change_times.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "client/operations/acls.h"
#include "client/permissions.h"
#include "protocol/stored_acl.h"
#include "protocol/value_rules.h"

namespace mendfs {
namespace {

Result<> CheckChangePermission(const Credentials& credentials, const Inode& inode, std::string_view name) {
  if (IsTrustedAttributeName(name)) return MakeResult(IsPrivilegedCall(credentials) ? 0 : EPERM);
  // The mode of other file types does not govern their storage, and anyone may write a sticky directory.
  const bool is_governed_by_mode =
      S_ISREG(inode.mode) ||
      (S_ISDIR(inode.mode) && ((inode.mode & S_ISVTX) == 0 || WasCheckedByKernel(credentials, inode) ||
                               IsOwnerOrCapable(credentials, inode)));
  return is_governed_by_mode ? CheckPermission(credentials, inode, W_OK) : MakeError(EPERM);
}

}  // namespace

Task<Result<std::string>> GetExtendedAttribute(Session& session, const Credentials& credentials,
                                               FileId file_id, std::string name) {
  // Needs no round, which matters because the kernel and `ls` ask for security labels all the time.
  CO_RETURN_IF_ERROR(CheckAttributeName(name));
  if (IsTrustedAttributeName(name) && !IsPrivilegedCall(credentials)) co_return MakeError(ENODATA);
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, file_id));
  if (!IsTrustedAttributeName(name) && !FindAclType(name))
    CO_RETURN_IF_ERROR(CheckPermission(credentials, *inode, R_OK));
  const auto attribute = std::ranges::find(inode->extended_attributes, name, &ExtendedAttribute::name);
  if (attribute == inode->extended_attributes.end()) co_return MakeError(ENODATA);
  co_return attribute->value;
}

Task<Result<std::vector<std::string>>> ListExtendedAttributes(Session& session,
                                                              const Credentials& credentials,
                                                              FileId file_id) {
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, file_id));
  std::vector<std::string> names;
  for (const auto& [name, value] : inode->extended_attributes) {
    if (!IsTrustedAttributeName(name) || HasCapability(credentials, Capability::kSysAdmin))
      names.push_back(name);
  }
  co_return names;
}

Task<Result<>> SetExtendedAttribute(Session& session, const Credentials& credentials, FileId file_id,
                                    std::string name, std::optional<std::string> value,
                                    ExistenceCondition condition) {
  CO_RETURN_IF_ERROR(CheckAttributeName(name));
  // Linux ignores `condition` for an ACL.
  if (const std::optional<AclType> type = FindAclType(name)) {
    CO_ASSIGN_OR_RETURN(Acl acl, value ? DecodeAcl(*value) : Acl());
    co_return co_await SetAcl(session, credentials, file_id, *type, std::move(acl));
  }
  co_return co_await UpdateInode(session, file_id, [&](Proposal& proposal, const Inode& current) -> Result<> {
    RETURN_IF_ERROR(CheckChangePermission(credentials, current, name));
    std::vector<ExtendedAttribute> attributes = current.extended_attributes;
    const bool existed = std::erase_if(attributes, [&](const auto& other) { return other.name == name; }) > 0;
    if (existed && condition == ExistenceCondition::kAbsent) return MakeError(EEXIST);
    if (!existed && condition == ExistenceCondition::kPresent) return MakeError(ENODATA);
    if (value) {
      attributes.push_back({name, *value});
      RETURN_IF_ERROR(CheckAttributeBytes(attributes));
      RETURN_IF_ERROR(proposal.RequireSpace());
    }
    Inode& inode = ModifyInode(proposal);
    inode.extended_attributes = std::move(attributes);
    AdvanceChangeTime(session, inode);
    return {};
  });
}

}  // namespace mendfs
