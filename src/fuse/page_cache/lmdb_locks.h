// LMDB keeps its write mutex and latest transaction id in a mapped lock table. A process that gets an
// exclusive lock on its first byte initializes the table and downgrades the lock. Any other waits for a
// shared lock and trusts the table, which is right only for the pages of the node on which it was
// initialized.
#pragma once

#include <vector>

#include "fuse/adapter.h"

namespace mendfs::fuse {

// Decides by the file's name and the range of `lock`.
bool MayLockLmdbTable(const NodeState& node, const FileLockRequest& lock);

// True while a process may be between its two lock requests. The node's mapping lock must then stay, because
// only that shows that no other mount has used the table meanwhile.
inline bool IsJoiningLmdbTable(const WriterState& writers) {
  return writers.table_joiner_count > 0 && !writers.handles.empty();
}

// Must precede each lock request, after PrepareUnlock. Takes the mapping lock for the table's downgrade.
// `previous_ranges` are the caller's locks.
Task<Result<>> PrepareLmdbLock(Adapter& adapter, NodeId node_id, FileLockRequest lock,
                               const std::vector<RangeLock>& previous_ranges);

// Must follow each granted lock. Fails with EAGAIN if the caller would trust a table that another node may
// use too, or that a dead mount has not saved.
Task<Result<>> JoinLmdbTable(Adapter& adapter, NodeId node_id, FileLockRequest lock,
                             const std::vector<RangeLock>& previous_ranges);

}  // namespace mendfs::fuse
