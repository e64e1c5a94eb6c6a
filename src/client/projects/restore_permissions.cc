#include "client/projects/restore_permissions.h"

#include "protocol/stored_acl.h"

namespace mendfs {

bool IsAsPrivate(const Inode& existing, const Inode& removed) {
  const Result<Acl> removed_acl = LoadAcl(removed.extended_attributes, AclType::kAccess);
  const Result<Acl> existing_acl = LoadAcl(existing.extended_attributes, AclType::kAccess);
  if (!removed_acl || !existing_acl) return false;
  // What everybody but the owner was allowed.
  uint32_t common_bits = removed.mode & (removed.mode >> 3U) & S_IRWXO;
  for (const AclEntry& entry : *removed_acl) {
    if (entry.tag != AclTag::kOwner) common_bits &= entry.permissions;
  }
  const bool was_sticky = (removed.mode & S_ISVTX) != 0;
  // An owner can change the mode, and remove any name.
  if (existing.user_id != removed.user_id && existing.user_id != 0 && (common_bits != S_IRWXO || was_sticky))
    return false;
  if (was_sticky && (existing.mode & S_ISVTX) == 0 && (existing.mode & (S_IWGRP | S_IWOTH)) != 0)
    return false;
  const bool has_same_classes = existing.group_id == removed.group_id && *existing_acl == *removed_acl;
  const uint32_t allowed_bits = has_same_classes ? removed.mode : common_bits | (common_bits << 3U);
  return (existing.mode & (S_IRWXG | S_IRWXO) & ~allowed_bits) == 0;
}

}  // namespace mendfs
