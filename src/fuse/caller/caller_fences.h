// Makes a request conditional on the locks of its caller, also on those of other files.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "fuse/request.h"

namespace mendfs::fuse {

// For a change of the node, through the descriptor `info` if there is one. Covers the caller's locks on that
// file.
LockFence MakeLockFence(const Request& request, NodeId node_id, const FileInfo& info);
// The caller's locks on other files than `file_id` that may guard a change. See FileLocks::ListGuards.
std::vector<LockGuard> ListLockGuards(const Request& request, FileId file_id = 0, const FileInfo& info = {});
// Fails with EIO if one of `guards` has been lost.
Task<Result<>> CheckLockGuards(Adapter& adapter, std::vector<LockGuard> guards);
// Must follow a read of `version` through `info`. Fails with EIO if the file has changed since its open, and
// the caller has lost a POSIX or mapping lock on another file.
Task<Result<>> CheckGuardsOfRead(const Request& request, const FileInfo& info, ContentVersion version);
// The same for a page read. All processes share the pages, so it checks the locks of each that has the file
// open.
Task<Result<>> CheckGuardsOfPages(const Request& request, NodeId node_id, ContentVersion version);
// A store to a page has no request and no version. Fails with EIO if the node may have a writable mapping,
// and one of its openers has lost a lock on a file of which this mount holds another.
Result<> CheckNoLocalSuccessor(Adapter& adapter, NodeId node_id);
// Returns true if a holder on this mount has lost its lock on the file.
Task<Result<bool>> DetectLostLocks(Adapter& adapter, FileId file_id);
// Fails with EIO if the caller has lost a POSIX lock on another file than `file_id`.
Task<Result<>> CheckGuardsOfNewLock(const Request& request, FileId file_id, const FileInfo& info);
// Runs `change`, an update of `key` with the request's credentials. It takes effect only while the caller has
// its locks on other files.
Task<Result<>> ChangeUnderLocks(Request& request, Key key, absl::FunctionRef<Task<Result<>>()> change);
// For a read, which depends on no lock of a process that it does not name.
LockFence MakeReadFence(const Request& request, NodeId node_id, const fuse_file_info& info);

}  // namespace mendfs::fuse
