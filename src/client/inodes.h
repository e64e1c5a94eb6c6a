// Reads and updates of inode registers.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "client/session.h"

namespace mendfs {

using InodePointer = std::shared_ptr<const Inode>;

// These three fail with ESTALE if the inode has been deleted.
Task<Result<SnapshotPointer>> ReadInodeSnapshot(Session& session, FileId file_id);
Task<Result<InodePointer>> ReadInode(Session& session, FileId file_id);
// The mutator calls ModifyInode to change the inode. Fails with EIO if a grant of `fence` is lost; the check
// is atomic with the change.
Task<Result<>> UpdateInode(Session& session, FileId file_id,
                           absl::FunctionRef<Result<>(Proposal&, const Inode&)> mutator,
                           LockFence fence = {});
Task<Result<>> UpdateInodeInMode(Session& session, FileId file_id,
                                 absl::FunctionRef<Result<>(Proposal&, const Inode&)> mutator,
                                 LockFence fence, UpdateMode mode);

inline Inode& ModifyInode(Proposal& proposal) { return std::get<Inode>(proposal.Modify().content); }

// The attributes of a directory omit the times of its shards.
Attributes MakeAttributes(FileId file_id, const Inode& inode);

// Copies the owner, the group, the mode, the access and modification times, and the extended attributes.
void CopyInodeAttributes(const Inode& source, Inode& inode);

// Fails with EISDIR or EINVAL.
Result<> CheckRegularFile(const Inode& inode);

}  // namespace mendfs
