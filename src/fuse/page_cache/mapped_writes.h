// Orders the saves of mapped pages with the locks of their file.
#pragma once

#include <fuse_lowlevel.h>

#include "fuse/adapter.h"

namespace mendfs::fuse {

// Takes the mapping lock if a save of `range` needs it. Fails with EAGAIN if another mount's lock conflicts.
Task<Result<>> ExcludeOtherMounts(Adapter& adapter, NodeId node_id, WriterState& writers, ByteRange range);
// Must precede the save of `new_bytes` at `offset`. `old_bytes` are the stored ones, and are not shorter.
void RecordStores(Adapter& adapter, NodeId node_id, WriterState& writers, uint64_t offset,
                  std::string_view old_bytes, std::string_view new_bytes);

// The owner of the node's mapping lock.
LockCaller MakeMappingCaller(Adapter& adapter, NodeId node_id);
// Must precede each reply that gives the kernel a node under `name`.
void RecordFileName(NodeState& node, std::string_view name);
// Takes the mapping lock. Fails with EAGAIN if another mount's lock conflicts, or another node has one.
Task<Result<>> LockSharedMemory(Adapter& adapter, NodeId node_id, ByteRange range);
bool HasMappingLock(Adapter& adapter, NodeId node_id);
// Must follow each granted lock. Takes the mapping lock at once if `lock` opens the index of a SQLite
// database in WAL mode. At the first save, connections on another mount could be using their copy of the
// index already. Fails with EAGAIN if another mount has the index open.
Task<Result<>> LockWalIndex(Adapter& adapter, NodeId node_id, FileLockRequest lock);

// Makes the kernel write back the node's dirty pages, and waits for that.
Task<Result<>> FlushPages(Adapter& adapter, NodeId node_id);
// Must precede a request that may give up a lock on `range`.
Task<Result<>> PrepareUnlock(Adapter& adapter, NodeId node_id, ByteRange range);
// Runs `release` once no unsaved byte needs the node's locks. After a failed save or in an outage, that is
// later, in the background. REQUIRES: `release` refers only to the session.
Task<> ReleaseLocks(Adapter& adapter, NodeId node_id, Task<> release);
// Must precede a new lock, which such a release would otherwise remove.
Task<Result<>> WaitForDeferredReleases(Adapter& adapter, NodeId node_id);
// Must follow the release of a lock or a handle. Releases the mapping lock if it has become unnecessary.
Task<> FinishUnlock(Adapter& adapter, NodeId node_id);

// The libfuse callback for the kernel's reply to a retrieve notification. DropPages uses one without a cookie
// as a barrier.
void HandleRetrieveReply(fuse_req_t handle, void* cookie, fuse_ino_t node_id, off_t offset,
                         fuse_bufvec* bytes);

}  // namespace mendfs::fuse
