// Changes of a file's content, and the merging of their edits into pages.
#pragma once

#include "client/inodes.h"

namespace mendfs {

// Like UpdateInode for a mutator that may add one edit. Keeps the number of unmerged edits bounded.
// Its first attempt uses and ends `reservation`, which must have no other owner.
Task<Result<>> EditFile(Session& session, FileId file_id,
                        absl::FunctionRef<Result<>(Proposal&, const Inode&)> mutator, LockFence fence = {},
                        std::shared_ptr<CompletionSignal> reservation = {});

// Merges the edits if they are many, or if they make the usage of the file's project inexact.
Task<Result<>> MergeEditsOnce(Session& session, FileId file_id);
// Whether such a merge is due in a project.
bool HasUnmergedHoles(const ExtentMap& map);

// Fails with EFBIG if the file is too fragmented to take more data.
Result<> CheckExtentLimit(const Inode& inode);
// Extends the file if needed, and the last edit if possible. REQUIRES: 1 byte to kMaxAtomicBytes.
void AddDataEdit(Proposal& proposal, uint64_t offset, Buffer bytes);
// Leaves the size unchanged.
void AddHoleEdit(Proposal& proposal, ByteRange range);

}  // namespace mendfs
