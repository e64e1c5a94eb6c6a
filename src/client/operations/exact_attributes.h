// The attributes for a caller that shows a directory's link count. GetAttributes returns 1, for unknown, if a
// shard that it must count has no quorum, so that paths through the directory keep working.
#pragma once

#include "client/operations.h"

namespace mendfs {

bool HasUnknownLinkCount(const Attributes& attributes);
// Waits for that quorum or fails, like a read of the shard. The count stays 1 for a directory of an earlier
// release whose shards have never been read.
Task<Result<Attributes>> GetExactAttributes(Session& session, FileId file_id);
// SetAttributes with the link count of GetExactAttributes. It changes nothing if that count is unavailable.
Task<Result<Attributes>> SetDirectoryAttributes(Session& session, const Credentials& credentials,
                                                FileId directory_id, AttributeChanges changes,
                                                LockFence fence = {});

}  // namespace mendfs
