#include "client/permissions.h"

namespace mendfs {
namespace {

// The positions of the three rwx triplets in a mode.
constexpr unsigned kOwnerShift = 6;
constexpr unsigned kGroupShift = 3;
constexpr unsigned kOtherShift = 0;

}  // namespace

bool IsGroupMember(const Credentials& credentials, uint32_t group_id) {
  return credentials.group_id == group_id ||
         (credentials.has_supplementary_group && credentials.has_supplementary_group(group_id));
}

Result<> CheckPermission(const Credentials& credentials, const Inode& inode, int access_mask) {
  const auto mask = static_cast<uint32_t>(access_mask);
  const auto is_granted = [&](unsigned shift) { return (inode.mode >> shift & mask) == mask; };
  bool is_allowed = false;
  if (IsRoot(credentials)) {
    is_allowed =
        (mask & X_OK) == 0 || S_ISDIR(inode.mode) || (inode.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  } else if (credentials.user_id == inode.user_id) {
    is_allowed = is_granted(kOwnerShift);
  } else if (is_granted(kGroupShift) == is_granted(kOtherShift)) {
    is_allowed = is_granted(kOtherShift);  // Avoids the lookup of supplementary groups.
  } else {
    is_allowed = is_granted(IsGroupMember(credentials, inode.group_id) ? kGroupShift : kOtherShift);
  }
  return MakeResult(is_allowed ? 0 : EACCES);
}

bool IsRemovalRestricted(const Credentials& credentials, const Inode& directory) {
  return (directory.mode & S_ISVTX) != 0 && !IsOwnerOrRoot(credentials, directory);
}

void ClearPrivilegeBits(Inode& inode) {
  inode.mode &= ~static_cast<uint32_t>((inode.mode & S_IXGRP) != 0 ? S_ISUID | S_ISGID : S_ISUID);
}

void ClearSetgidUnlessMember(const Credentials& credentials, Inode& inode) {
  if ((inode.mode & S_ISGID) != 0 && !IsRoot(credentials) && !IsGroupMember(credentials, inode.group_id)) {
    inode.mode &= ~static_cast<uint32_t>(S_ISGID);
  }
}

Inode MakeInode(const Credentials& credentials, const Inode& directory, uint32_t mode, WallTime time) {
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  Inode inode{.mode = mode,
              .user_id = credentials.user_id,
              .group_id = inherits_group ? directory.group_id : credentials.group_id,
              .access_time = time,
              .modification_time = time,
              .change_time = time};
  if (!S_ISDIR(mode)) {
    ClearSetgidUnlessMember(credentials, inode);
  } else if (inherits_group) {
    inode.mode |= S_ISGID;
  }
  return inode;
}

}  // namespace mendfs
