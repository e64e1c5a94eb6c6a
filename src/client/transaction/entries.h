// Reads of entry registers, which take the unfinished changes of other clients into account.
#pragma once

#include <optional>
#include <string_view>

#include "client/inodes.h"
#include "client/operations.h"

namespace mendfs {

// Checks the name, and that the caller may search its directory. Returns the directory.
Task<Result<InodePointer>> OpenParent(Session& session, const Credentials& credentials,
                                      const Location& location);

// Returns a snapshot whose link stood at some time during the call, or null if the link had moved away.
Task<Result<SnapshotPointer>> FollowIntents(Session& session, const Key& key, SnapshotPointer snapshot);

// Returns the link of the entry, whose inode is then materialized, unless only its name is needed.
// `snapshot` is a read of the key, if any.
Task<Result<std::optional<Link>>> ResolveEntry(Session& session, const Key& key, ReadOptions options,
                                               SnapshotPointer snapshot = nullptr, bool needs_inode = true);

}  // namespace mendfs
