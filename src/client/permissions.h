// The POSIX permission rules.
#pragma once

#include <unistd.h>

#include "client/credentials.h"
#include "protocol/value.h"

namespace mendfs {

inline bool IsRoot(const Credentials& credentials) { return credentials.user_id == 0; }
inline bool IsOwnerOrRoot(const Credentials& credentials, const Inode& inode) {
  return IsRoot(credentials) || credentials.user_id == inode.user_id;
}
bool IsGroupMember(const Credentials& credentials, uint32_t group_id);

// `access_mask` combines R_OK, W_OK and X_OK. Fails with EACCES.
Result<> CheckPermission(const Credentials& credentials, const Inode& inode, int access_mask);

// True if only the owner of a file may remove its name from `directory`.
bool IsRemovalRestricted(const Credentials& credentials, const Inode& directory);

// Clears the setuid bit, and the setgid bit of a group-executable file.
void ClearPrivilegeBits(Inode& inode);

// Only root and the members of the file's group may set its setgid bit.
void ClearSetgidUnlessMember(const Credentials& credentials, Inode& inode);

// Returns the inode of a new file in `directory`, with its owner, mode and times set.
Inode MakeInode(const Credentials& credentials, const Inode& directory, uint32_t mode, WallTime time);

}  // namespace mendfs
