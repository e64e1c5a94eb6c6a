// Reads and updates of entry registers, which take the unfinished changes of other clients into account.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "client/inodes.h"
#include "client/operations.h"

namespace mendfs {

inline bool IsDotName(std::string_view name) { return name == "." || name == ".."; }

// Checks the name, and that the caller may search its directory. Returns the directory.
Task<Result<InodePointer>> OpenParent(Session& session, const Credentials& credentials,
                                      const Location& location);

// Returns a snapshot whose link stood at some time during the call, or null if the link had moved away.
Task<Result<SnapshotPointer>> FollowIntents(Session& session, const Key& key, SnapshotPointer snapshot);

// Returns the link of the entry, whose inode is then materialized. `snapshot` is a read of the key, if any.
Task<Result<std::optional<Link>>> ResolveEntry(Session& session, const Key& key, ReadOptions options,
                                               SnapshotPointer snapshot = nullptr);

// Runs the mutator once the entry has no intent and its file is materialized. It must call ModifyEntry if it
// succeeds. `own_id` is the caller's intent on other keys, if it has one.
Task<Result<>> UpdateEntry(Session& session, const Key& key, std::optional<OperationId> own_id,
                           absl::FunctionRef<Result<>(Proposal&, const Entry&)> mutator);

Entry& ModifyEntry(Session& session, Proposal& proposal);

}  // namespace mendfs
