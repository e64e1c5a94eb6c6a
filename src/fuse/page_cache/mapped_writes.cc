#include "fuse/page_cache/mapped_writes.h"

#include <algorithm>
#include <map>
#include <utility>

#include "client/detached_task.h"
#include "client/inodes.h"
#include "fuse/page_cache/lmdb_locks.h"
#include "fuse/page_cache/page_access.h"
#include "fuse/page_cache/page_hashes.h"
#include "fuse/page_cache/writeback.h"

namespace mendfs::fuse {
namespace {

// The number of a file's locked ranges is limited, so further ranges of the mapping lock are joined.
constexpr size_t kMaxMappingRangeCount = 64;
// Each connection holds a lock on this byte of the index. See https://www.sqlite.org/walformat.html.
constexpr ByteRange kWalIndexUseRange{128, 129};
// A connection without write permission locks only some of the bytes before it.
constexpr ByteRange kWalIndexLockRange{120, 129};
constexpr std::string_view kWalIndexSuffix = "-shm";
constexpr Duration kConflictPollInterval = 100ms;

// Returns the parts of `range` outside the exclusive ones of `locks`.
std::vector<ByteRange> ListUncoveredRanges(ByteRange range, std::vector<RangeLock> locks) {
  std::ranges::sort(locks, {}, [](const RangeLock& lock) { return lock.range.begin; });
  std::vector<ByteRange> ranges;
  for (const RangeLock& lock : locks) {
    if (lock.mode != LockMode::kExclusive || range.begin >= range.end || !lock.range.Overlaps(range))
      continue;
    if (range.begin < lock.range.begin) ranges.push_back({range.begin, lock.range.begin});
    range.begin = lock.range.end;
  }
  if (range.begin < range.end) ranges.push_back(range);
  return ranges;
}

bool IsCovered(ByteRange range, std::vector<RangeLock> locks) {
  return ListUncoveredRanges(range, std::move(locks)).empty();
}

// REQUIRES: `locks` is sorted, and not empty.
ByteRange ExtendToNeighbor(ByteRange range, const std::vector<RangeLock>& locks) {
  const auto next = std::ranges::upper_bound(locks, range.begin, {},
                                             [](const RangeLock& lock) { return lock.range.begin; });
  if (next == locks.begin()) return {range.begin, std::max(range.end, next->range.begin)};
  return {std::prev(next)->range.begin, range.end};
}

// The locks that programs on this mount hold on the node's file.
std::vector<RangeLock> ListProgramLocks(Adapter& adapter, NodeId node_id) {
  std::vector<RangeLock> locks;
  for (const LockHolder& holder :
       adapter.session.file_locks.ListOwnHolders(adapter.nodes.GetFileId(node_id))) {
    if (holder.family != LockFamily::kMapping) std::ranges::copy(holder.locks, std::back_inserter(locks));
  }
  return locks;
}

std::vector<RangeLock> ListMappingLocks(Adapter& adapter, NodeId node_id) {
  return adapter.session.file_locks.ListRanges(MakeMappingCaller(adapter, node_id), LockFamily::kMapping);
}

// Each node of a file has its own pages, but the mapping locks of one mount do not conflict on the servers.
Result<> CheckOtherNodesUnlocked(Adapter& adapter, NodeId node_id) {
  for (const NodeId other_id : adapter.nodes.GetNodeIds(adapter.nodes.GetFileId(node_id))) {
    if (other_id != node_id && !ListMappingLocks(adapter, other_id).empty()) return MakeError(EAGAIN);
  }
  return {};
}

// False if all locks on the node were taken through read-only descriptors.
bool HasLockOfWriter(Adapter& adapter, NodeId node_id, const WriterState& writers) {
  const auto has_lock = [&](uint64_t handle) {
    return !adapter.session.file_locks.MakeFence({adapter.nodes.GetFileId(node_id), handle}).grants.empty();
  };
  // A deferred release outlasts its handle.
  return !ListProgramLocks(adapter, node_id).empty() &&
         (writers.deferred_release_count > 0 || std::ranges::any_of(writers.handles, has_lock));
}

Task<Result<>> TryLockMapping(Adapter& adapter, NodeId node_id, ByteRange range) {
  // EAGAIN makes the request evict the holders that have expired.
  const auto refuse_wait = [range]() -> Result<> {
    return MakeError(EAGAIN, "another mount holds a lock on the mapped bytes {} to {}", range.begin,
                     range.end);
  };
  co_return co_await adapter.session.file_locks.SetLock(MakeMappingCaller(adapter, node_id),
                                                        {LockFamily::kMapping, {LockMode::kExclusive, range}},
                                                        refuse_wait);
}

// Waits until the conflicting holders are gone, or one of them has shown that it is not abandoned.
Task<Result<>> LockMapping(Adapter& adapter, NodeId node_id, ByteRange range) {
  const FileLockRequest request{LockFamily::kMapping, {LockMode::kExclusive, range}};
  const Duration timeout = adapter.session.cluster.timing.file_lock_timeout;
  const TimePoint start_time = adapter.scheduler.GetTime();
  std::map<OperationId, uint32_t> renewal_counts;
  while (!adapter.is_stopping && adapter.scheduler.GetTime() < start_time + 2 * timeout) {
    const Result<> result = co_await TryLockMapping(adapter, node_id, range);
    if (!HasErrorCode(result, EAGAIN)) co_return result;
    CO_ASSIGN_OR_RETURN(const InodePointer inode,
                        co_await ReadInode(adapter.session, adapter.nodes.GetFileId(node_id)));
    for (const LockHolder& holder : inode->lock_holders) {
      if (!FindLockConflict({holder}, {adapter.session.proposer.GetId()}, request)) continue;
      // A holder gets a new id with each change of its locks.
      const auto [seen, is_new] = renewal_counts.try_emplace(holder.id, holder.renewal_count);
      if (is_new ? adapter.scheduler.GetTime() > start_time + timeout / 5
                 : seen->second != holder.renewal_count)
        co_return result;
    }
    co_await adapter.scheduler.Sleep(kConflictPollInterval);
  }
  co_return co_await TryLockMapping(adapter, node_id, range);
}

// Returns true if the node has bytes that may be saved only while the program's locks are held.
bool NeedsProgramLocks(Adapter& adapter, NodeId node_id, const WriterState& writers) {
  if (ListProgramLocks(adapter, node_id).empty()) return false;
  if (adapter.write_buffer.HasWrites(adapter.nodes.GetFileId(node_id))) return true;
  if (writers.unsaved_pages.empty()) return false;
  const auto& [last_index, last_page] = *writers.unsaved_pages.rbegin();
  const ByteRange hull{writers.unsaved_pages.begin()->first * GetPageBytes(),
                       last_index * GetPageBytes() + last_page.bytes.GetSize()};
  return !IsCovered(hull, ListMappingLocks(adapter, node_id));
}

Task<> ReleaseAfterSave(Adapter& adapter, NodeId node_id, std::shared_ptr<WriterState> writers,
                        Task<> release) {
  const NodeReference reference(adapter.nodes, node_id);
  ++writers->deferred_release_count;
  const CallContext call(adapter.session.cluster.tracer.calls);
  std::ignore = co_await adapter.write_buffer.Flush(adapter.nodes.GetFileId(node_id));
  const uint64_t save_count = writers->started_save_count + 1;
  while (writers->is_saving && (writers->finished_save_count < save_count || !writers->save_result))
    co_await adapter.node_progress.Wait();
  co_await release;
  --writers->deferred_release_count;
  adapter.node_progress.NotifyAll();
  writers.reset();
  co_await FinishUnlock(adapter, node_id);
}

}  // namespace

// A program that locks a file, and changes mapped bytes outside its exclusive locks, uses the mapping as
// shared memory, as SQLite's WAL mode does. That works only among the processes of one mount.
Task<Result<>> ExcludeOtherMounts(Adapter& adapter, NodeId node_id, WriterState& writers, ByteRange range) {
  const std::vector<RangeLock> held = ListMappingLocks(adapter, node_id);
  if (!HasLockOfWriter(adapter, node_id, writers) || IsCovered(range, ListProgramLocks(adapter, node_id)) ||
      IsCovered(range, held))
    co_return {};
  if (held.size() >= kMaxMappingRangeCount) {
    const Result<> result = co_await TryLockMapping(adapter, node_id, ExtendToNeighbor(range, held));
    if (!HasErrorCode(result, EAGAIN)) co_return result;
  }
  co_return co_await LockMapping(adapter, node_id, range);
}

void RecordStores(Adapter& adapter, NodeId node_id, WriterState& writers, uint64_t offset,
                  std::string_view old_bytes, std::string_view new_bytes) {
  if (writers.has_unlocked_stores || ListMappingLocks(adapter, node_id).empty()) return;
  for (const auto [begin, end] :
       ListUncoveredRanges({offset, offset + new_bytes.size()}, ListProgramLocks(adapter, node_id))) {
    writers.has_unlocked_stores |=
        old_bytes.substr(begin - offset, end - begin) != new_bytes.substr(begin - offset, end - begin);
  }
}

LockCaller MakeMappingCaller(Adapter& adapter, NodeId node_id) {
  const uint64_t id = node_id | uint64_t{1} << 63U;  // Above all file handles.
  return {.file_id = adapter.nodes.GetFileId(node_id), .description_id = id, .owner_id = id};
}

void RecordFileName(NodeState& node, std::string_view name) {
  node.is_wal_index = name.ends_with(kWalIndexSuffix);
  node.is_wal = name.ends_with("-wal");
  node.has_lmdb_table_name = name == "lock.mdb" || name.ends_with("-lock");
}

Task<Result<>> LockSharedMemory(Adapter& adapter, NodeId node_id, ByteRange range) {
  CO_RETURN_IF_ERROR(CheckOtherNodesUnlocked(adapter, node_id));
  CO_RETURN_IF_ERROR(co_await TryLockMapping(adapter, node_id, range));
  co_return CheckOtherNodesUnlocked(adapter, node_id);
}

bool HasMappingLock(Adapter& adapter, NodeId node_id) { return !ListMappingLocks(adapter, node_id).empty(); }

Task<Result<>> LockWalIndex(Adapter& adapter, NodeId node_id, FileLockRequest lock) {
  const NodeState& node = adapter.nodes.GetState(node_id);
  if (!node.is_wal_index || node.writers.expired() || lock.family != LockFamily::kFcntl ||
      lock.lock.range.begin != kWalIndexUseRange.begin || lock.lock.range.end != kWalIndexUseRange.end)
    co_return {};
  co_return co_await LockSharedMemory(adapter, node_id, kWalIndexLockRange);
}

Task<Result<>> FlushPages(Adapter& adapter, NodeId node_id) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || writers->cached_pages.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await DropAllPages(adapter, node_id));
  co_return co_await WaitForSavedPages(adapter, node_id);
}

Task<Result<>> PrepareUnlock(Adapter& adapter, NodeId node_id, ByteRange range) {
  // In shared memory an unlock publishes no bytes, and no other mount can take a range of the mapping lock.
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || ListProgramLocks(adapter, node_id).empty()) co_return {};
  if (writers->has_unlocked_stores && IsCovered(range, ListMappingLocks(adapter, node_id))) co_return {};
  co_return co_await FlushPages(adapter, node_id);
}

Task<> ReleaseLocks(Adapter& adapter, NodeId node_id, Task<> release) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || !NeedsProgramLocks(adapter, node_id, *writers))
    co_return co_await DetachInOutage(adapter.session, adapter.nodes.GetFileId(node_id), std::move(release));
  adapter.SpawnTask(ReleaseAfterSave(adapter, node_id, writers, std::move(release)));
  OutageWait outage = MakeOutageWait(adapter, node_id);
  while (writers->deferred_release_count > 0 && writers->save_result && !outage.IsConfirmed())
    co_await adapter.node_progress.Wait();
}

Task<Result<>> WaitForDeferredReleases(Adapter& adapter, NodeId node_id) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || writers->deferred_release_count == 0) co_return {};
  const uint64_t save_count = writers->started_save_count + 1;
  for (OutageWait outage = MakeOutageWait(adapter, node_id); writers->deferred_release_count > 0;
       co_await adapter.node_progress.Wait()) {
    CO_RETURN_IF_ERROR(outage.CheckRefusal());
    if (writers->finished_save_count >= save_count) CO_RETURN_IF_ERROR(writers->save_result);
  }
  co_return {};
}

Task<> FinishUnlock(Adapter& adapter, NodeId node_id) {
  const LockCaller caller = MakeMappingCaller(adapter, node_id);
  FileLocks& locks = adapter.session.file_locks;
  const LockFence fence = locks.MakeFence(caller);
  if (fence.grants.empty()) co_return;
  // A lost mapping lock fences the holders that have relied on it, until they have closed the file.
  if (!fence.CheckKnownState() && locks.MakeFileFence(caller.file_id).grants.size() > fence.grants.size())
    co_return;
  if (const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock()) {
    if (!ListProgramLocks(adapter, node_id).empty()) co_return;
    const bool is_saved = writers->save_result && co_await FlushPages(adapter, node_id);
    if (!is_saved && writers->is_saving) {
      writers->has_deferred_unlock = true;
      co_return;
    }
    if (!ListProgramLocks(adapter, node_id).empty() || IsJoiningLmdbTable(*writers)) co_return;
    writers->has_unlocked_stores = false;
  }
  co_await locks.CloseDescription(caller.file_id, caller.description_id);
}

void HandleRetrieveReply(fuse_req_t handle, void* cookie, fuse_ino_t /*node_id*/, off_t /*offset*/,
                         fuse_bufvec* bytes) {
  Adapter& adapter = *static_cast<Adapter*>(fuse_req_userdata(handle));
  if (cookie == nullptr) {
    ++adapter.received_barrier_count;
  } else {
    adapter.pinned_pages.RecordRetrievedBytes(
        cookie, {static_cast<const char*>(bytes->buf[0].mem), bytes->buf[0].size});
  }
  adapter.node_progress.NotifyAll();
  fuse_reply_none(handle);
}

}  // namespace mendfs::fuse
