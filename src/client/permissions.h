// The permission rules of Linux.
#pragma once

#include <unistd.h>

#include "client/credentials.h"
#include "protocol/value.h"

namespace mendfs {

Permissions GetPermissions(const Inode& inode);
inline Permissions GetPermissions(const Attributes& file) {
  return {file.mode, file.user_id, file.group_id, file.acl_hash};
}

// Both take an unknown caller to have no supplementary group, and capabilities only with user id 0.
bool IsGroupMember(const Credentials& credentials, uint32_t group_id);
bool HasCapability(const Credentials& credentials, Capability capability,
                   std::optional<Permissions> file = {});

// Empty for an unknown caller.
std::optional<bool> FindCapability(const Credentials& credentials, Capability capability,
                                   std::optional<Permissions> file = {});
// EPERM, for a change whose effect on set-id bits depends on the groups or capabilities of an unknown caller.
tl::unexpected<Error> RefuseUnknownCaller(const Permissions& file);

// True if the kernel has admitted the call for a file with the owner, group, mode and ACLs of `inode`.
bool WasCheckedByKernel(const Credentials& credentials, const Inode& inode);
// The kernel's check of a chmod, a chown, an ACL change or an explicit time does not depend on the mode.
bool WasOwnerCheckedByKernel(const Credentials& credentials, const Inode& inode);
// For devices and trusted attributes. The kernel's check of those depends on no file, so it always stands.
inline bool IsPrivilegedCall(const Credentials& credentials) {
  return credentials.user_id == 0 || credentials.caller != nullptr;
}
bool IsOwnerOrCapable(const Credentials& credentials, const Inode& inode);

// For the addition or removal of a name. One entry of an ACL must grant both.
inline constexpr int kDirectoryChangeMask = W_OK | X_OK;
// `access_mask` combines R_OK, W_OK and X_OK. Fails with EACCES.
Result<> CheckPermission(const Credentials& credentials, const Inode& inode, int access_mask);

// True if the removal of a name from `directory` depends on the owner of its file.
bool IsRemovalRestricted(const Credentials& credentials, const Inode& directory);

// Returns the set-id bits of `file` that a change of its owner or group clears.
Result<uint32_t> GetPrivilegeBits(const Credentials& credentials, const Permissions& file);
// Returns the mode of `file` after a change of its content.
Result<uint32_t> GetModeAfterWrite(const Credentials& credentials, const Permissions& file);
// Empty if that depends on the groups or capabilities of an unknown caller.
std::optional<bool> MayKeepSetgid(const Credentials& credentials, const Permissions& file);

// Must precede MakeInode for the caller of a mount.
Result<> CheckNewMode(const Credentials& credentials, const Inode& directory, uint32_t mode);
// Returns the inode of a new file in `directory`, with its owner, mode, ACLs and times set.
Inode MakeInode(const Credentials& credentials, const Inode& directory, uint32_t mode, uint32_t umask,
                WallTime time);

}  // namespace mendfs
