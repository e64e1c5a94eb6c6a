// A writer can fill a set faster than the set's trash gives way. It then waits instead of failing.
#pragma once

#include "client/session.h"

namespace mendfs {

// Follows ENOSPC from a change of `key` in the project. Returns true once the key's set has space again.
// Returns false at once outside projects, or if the set is not full, has no trash, or has recently been
// awaited in vain.
Task<bool> WaitForTrashSpace(Session& session, FileId project_id, Key key);

// FileIdAllocator::PlaceFile, which it repeats after that wait.
template <typename StoreFile>
std::invoke_result_t<StoreFile, FileId> PlaceFileInProject(Session& session, FileId project_id,
                                                           const Key& entry_key, uint32_t shard_count,
                                                           StoreFile store_file) {
  auto result = co_await session.file_ids.PlaceFile(GetSlot(entry_key), shard_count, store_file);
  if (HasErrorCode(result, ENOSPC) && co_await WaitForTrashSpace(session, project_id, entry_key))
    result = co_await session.file_ids.PlaceFile(GetSlot(entry_key), shard_count, store_file);
  co_return result;
}

}  // namespace mendfs
