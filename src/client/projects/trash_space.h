// A writer can fill a set faster than the set's trash gives way. It then waits instead of failing.
#pragma once

#include "client/session.h"

namespace mendfs {

// Follows each ENOSPC of one call that changes `key` in the project, and returns true if the call should try
// again. Returns false at once outside projects, or if the key's set is not full, has no trash, or has
// recently been awaited in vain. The first wait sets `deadline`.
Task<bool> WaitForTrashSpace(Session& session, FileId project_id, Key key,
                             std::optional<TimePoint>& deadline);

// FileIdAllocator::PlaceFile, which it repeats after that wait.
template <typename StoreFile>
std::invoke_result_t<StoreFile, FileId> PlaceFileInProject(Session& session, FileId project_id,
                                                           const Key& entry_key, uint32_t shard_count,
                                                           StoreFile store_file) {
  for (std::optional<TimePoint> deadline;;) {
    auto result = co_await session.file_ids.PlaceFile(GetSlot(entry_key), shard_count, store_file);
    if (!HasErrorCode(result, ENOSPC) ||
        !co_await WaitForTrashSpace(session, project_id, entry_key, deadline))
      co_return result;
  }
}

}  // namespace mendfs
