#include "client/permissions.h"

#include "protocol/stored_acl.h"

namespace mendfs {
namespace {

// The positions of the three rwx triplets in a mode.
constexpr unsigned kOwnerShift = 6;
constexpr unsigned kGroupShift = 3;
constexpr unsigned kOtherShift = 0;

std::optional<bool> FindMembership(const Credentials& credentials, uint32_t group_id) {
  if (credentials.group_id == group_id) return true;
  if (credentials.caller != nullptr) return credentials.caller->HasSupplementaryGroup(group_id);
  return credentials.has_supplementary_group && credentials.has_supplementary_group(group_id);
}

// For a caller other than the owner.
bool IsGrantedByAcl(const Credentials& credentials, const Inode& inode, const Acl& acl, uint32_t mask) {
  const bool is_within_acl_mask = (inode.mode >> kGroupShift & mask) == mask;
  bool may_match_group = false;
  for (const auto& [tag, permissions, id] : acl) {
    const bool is_granted = (permissions & mask) == mask;
    if (tag == AclTag::kUser && id == credentials.user_id) return is_granted && is_within_acl_mask;
    if (tag == AclTag::kOther) return is_granted && !may_match_group;
    if (tag != AclTag::kOwningGroup && tag != AclTag::kGroup) continue;
    const std::optional<bool> is_member =
        FindMembership(credentials, tag == AclTag::kGroup ? id : inode.group_id);
    if (is_member == true && is_granted) return is_within_acl_mask;
    may_match_group |= is_member != false;
  }
  return false;
}

bool IsGrantedByMode(const Credentials& credentials, const Inode& inode, uint32_t mask) {
  const auto is_granted = [&](unsigned shift) { return (inode.mode >> shift & mask) == mask; };
  if (credentials.user_id == inode.user_id) return is_granted(kOwnerShift);
  // Linux ignores an ACL whose mask is empty.
  if (const std::string* bytes = FindEncodedAcl(inode.extended_attributes, AclType::kAccess);
      bytes != nullptr && (inode.mode & S_IRWXG) != 0)
    return IsGrantedByAcl(credentials, inode, DecodeAcl(*bytes).value_or(Acl()), mask);
  if (is_granted(kGroupShift) == is_granted(kOtherShift)) return is_granted(kOtherShift);
  const std::optional<bool> is_member = FindMembership(credentials, inode.group_id);
  return is_member.has_value() && is_granted(*is_member ? kGroupShift : kOtherShift);
}

bool IsGrantedByCapability(const Credentials& credentials, const Inode& inode, uint32_t mask) {
  const bool is_directory = S_ISDIR(inode.mode);
  if (!is_directory && (mask & X_OK) != 0 && (inode.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0) return false;
  const bool only_reads = is_directory ? (mask & W_OK) == 0 : mask == R_OK;
  return HasCapability(credentials, Capability::kDacOverride, GetPermissions(inode)) ||
         (only_reads && HasCapability(credentials, Capability::kDacReadSearch, GetPermissions(inode)));
}

std::optional<bool> MayKeepSetgidOfNewFile(const Credentials& credentials, const Inode& directory,
                                           uint32_t mode) {
  if ((directory.mode & S_ISGID) == 0 || S_ISDIR(mode) || (mode & S_ISGID) == 0 || (mode & S_IXGRP) == 0)
    return true;
  const std::optional<bool> may_keep = MayKeepSetgid(credentials, GetPermissions(directory));
  // The kernel has removed the bit if it had to.
  return !may_keep && WasCheckedByKernel(credentials, directory) ? true : may_keep;
}

// The default ACL of `directory` takes the place of the umask.
void InheritAcls(const Inode& directory, uint32_t umask, Inode& inode) {
  if (S_ISLNK(inode.mode)) return;
  const Acl acl = LoadAcl(directory.extended_attributes, AclType::kDefault).value_or(Acl());
  if (acl.empty()) {
    inode.mode &= ~(umask & ACCESSPERMS);
    return;
  }
  const uint32_t requested_mode = inode.mode;
  StoreAccessAcl(inode, acl);
  inode.mode &= requested_mode;
  ApplyModeToAcl(inode.mode, inode.extended_attributes);
  if (S_ISDIR(inode.mode)) StoreAcl(inode.extended_attributes, AclType::kDefault, acl);
}

}  // namespace

Permissions GetPermissions(const Inode& inode) {
  return {inode.mode, inode.user_id, inode.group_id, ComputeAclHash(inode.extended_attributes)};
}

bool IsGroupMember(const Credentials& credentials, uint32_t group_id) {
  return FindMembership(credentials, group_id).value_or(false);
}

bool HasCapability(const Credentials& credentials, Capability capability, std::optional<Permissions> file) {
  return FindCapability(credentials, capability, file).value_or(credentials.user_id == 0);
}

std::optional<bool> FindCapability(const Credentials& credentials, Capability capability,
                                   std::optional<Permissions> file) {
  if (credentials.caller == nullptr) return credentials.user_id == 0;
  return credentials.caller->HasCapability(capability, file);
}

tl::unexpected<Error> RefuseUnknownCaller(const Permissions& file) {
  return MakeError(EPERM,
                   "the set-id bits after a change of a file with mode {:o}, owner {} and group {} depend on "
                   "the caller's groups or capabilities",
                   file.mode & ALLPERMS, file.user_id, file.group_id);
}

bool WasCheckedByKernel(const Credentials& credentials, const Inode& inode) {
  return credentials.caller != nullptr && credentials.accepts_kernel_check &&
         credentials.caller->WasCheckedAgainst(GetPermissions(inode));
}

bool WasOwnerCheckedByKernel(const Credentials& credentials, const Inode& inode) {
  return WasCheckedByKernel(credentials, inode) ||
         (credentials.caller != nullptr && credentials.accepts_kernel_check &&
          credentials.caller->ReliesOnOwnerCheck(GetPermissions(inode)));
}

bool IsOwnerOrCapable(const Credentials& credentials, const Inode& inode) {
  return credentials.user_id == inode.user_id ||
         HasCapability(credentials, Capability::kFowner, Permissions{inode.mode, inode.user_id, kAnyGroupId});
}

Result<> CheckPermission(const Credentials& credentials, const Inode& inode, int access_mask) {
  const auto mask = static_cast<uint32_t>(access_mask);
  const bool is_allowed = WasCheckedByKernel(credentials, inode) ||
                          IsGrantedByMode(credentials, inode, mask) ||
                          IsGrantedByCapability(credentials, inode, mask) ||
                          (credentials.caller != nullptr && credentials.accepts_kernel_check &&
                           credentials.caller->ReliesOnKernelCheck());
  return MakeResult(is_allowed ? 0 : EACCES);
}

bool IsRemovalRestricted(const Credentials& credentials, const Inode& directory) {
  // Other users rarely have the capability, so theirs is looked up only once the file's owner is known.
  return (directory.mode & S_ISVTX) != 0 && credentials.user_id != directory.user_id &&
         (credentials.user_id != 0 || !HasCapability(credentials, Capability::kFowner));
}

std::optional<bool> MayKeepSetgid(const Credentials& credentials, const Permissions& file) {
  const std::optional<bool> is_member = FindMembership(credentials, file.group_id);
  if (is_member == true) return true;
  const std::optional<bool> is_capable = FindCapability(credentials, Capability::kFsetid, file);
  return is_capable == false ? is_member : is_capable;
}

Result<uint32_t> GetPrivilegeBits(const Credentials& credentials, const Permissions& file) {
  const uint32_t bits = file.mode & (S_ISUID | S_ISGID);
  if ((bits & S_ISGID) == 0 || (file.mode & S_IXGRP) != 0) return bits;
  const std::optional<bool> keeps_setgid = MayKeepSetgid(credentials, file);
  if (!keeps_setgid) return RefuseUnknownCaller(file);
  return *keeps_setgid ? bits & S_ISUID : bits;
}

Result<uint32_t> GetModeAfterWrite(const Credentials& credentials, const Permissions& file) {
  if ((file.mode & (S_ISUID | S_ISGID)) == 0) return file.mode;
  const std::optional<bool> is_capable = FindCapability(credentials, Capability::kFsetid);
  if (is_capable == true) return file.mode;
  ASSIGN_OR_RETURN(const uint32_t bits, GetPrivilegeBits(credentials, file));
  if (bits != 0 && !is_capable) return RefuseUnknownCaller(file);
  return file.mode & ~bits;
}

Result<> CheckNewMode(const Credentials& credentials, const Inode& directory, uint32_t mode) {
  if (!MayKeepSetgidOfNewFile(credentials, directory, mode))
    return RefuseUnknownCaller(GetPermissions(directory));
  return {};
}

Inode MakeInode(const Credentials& credentials, const Inode& directory, uint32_t mode, uint32_t umask,
                WallTime time) {
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  if (inherits_group && S_ISDIR(mode)) mode |= S_ISGID;
  if (MayKeepSetgidOfNewFile(credentials, directory, mode) != true) mode &= ~static_cast<uint32_t>(S_ISGID);
  Inode inode{.mode = mode,
              .user_id = credentials.user_id,
              .group_id = inherits_group ? directory.group_id : credentials.group_id,
              .access_time = time,
              .modification_time = time,
              .change_time = time,
              .summary = S_ISDIR(mode) ? std::optional(DirectorySummary{.is_complete = true}) : std::nullopt,
              .project_id = directory.project_id};
  InheritAcls(directory, umask, inode);
  return inode;
}

}  // namespace mendfs
