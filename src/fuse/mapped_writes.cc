#include "fuse/mapped_writes.h"

#include <algorithm>
#include <utility>

#include "client/detached_task.h"
#include "fuse/page_access.h"
#include "fuse/page_hashes.h"
#include "fuse/page_saves.h"

namespace mendfs::fuse {
namespace {

bool Contains(ByteRange outer, ByteRange inner) {
  return outer.begin <= inner.begin && inner.end <= outer.end;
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

LockCaller MakeMappingCaller(Adapter& adapter, NodeId node_id) {
  const uint64_t id = node_id | uint64_t{1} << 63U;  // Above all file handles.
  return {.file_id = adapter.nodes.GetFileId(node_id), .description_id = id, .owner_id = id};
}

// Returns true if the node has bytes that may be saved only while the program's locks are held.
bool NeedsProgramLocks(Adapter& adapter, NodeId node_id, const WriterState& writers) {
  if (ListProgramLocks(adapter, node_id).empty()) return false;
  if (adapter.write_buffer.HasWrites(adapter.nodes.GetFileId(node_id))) return true;
  if (writers.unsaved_pages.empty()) return false;
  const auto& [last_index, last_page] = *writers.unsaved_pages.rbegin();
  const ByteRange hull{writers.unsaved_pages.begin()->first * GetPageBytes(),
                       last_index * GetPageBytes() + last_page.bytes.GetSize()};
  return !writers.mapping_lock_range || !Contains(*writers.mapping_lock_range, hull);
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
  const std::vector<RangeLock> locks = ListProgramLocks(adapter, node_id);
  const auto covers_range = [range](const RangeLock& lock) {
    return lock.mode == LockMode::kExclusive && Contains(lock.range, range);
  };
  const ByteRange held = writers.mapping_lock_range.value_or(range);
  if (locks.empty() || std::ranges::any_of(locks, covers_range)) co_return {};
  if (writers.mapping_lock_range && Contains(held, range)) co_return {};
  // One range, because the number of a file's locked ranges is limited.
  const ByteRange hull{std::min(held.begin, range.begin), std::max(held.end, range.end)};
  // EAGAIN makes the request evict the holders that have expired.
  const auto refuse_wait = [range]() -> Result<> {
    return MakeError(EAGAIN, "another mount holds a lock on the mapped bytes {} to {}", range.begin,
                     range.end);
  };
  CO_RETURN_IF_ERROR(co_await adapter.session.file_locks.SetLock(
      MakeMappingCaller(adapter, node_id), {LockFamily::kMapping, {LockMode::kExclusive, hull}},
      refuse_wait));
  // Several saves run at once.
  const ByteRange latest = writers.mapping_lock_range.value_or(hull);
  writers.mapping_lock_range = hull;
  if (latest.Overlaps(hull))
    writers.mapping_lock_range = {std::min(latest.begin, hull.begin), std::max(latest.end, hull.end)};
  co_return {};
}

Task<Result<>> FlushPages(Adapter& adapter, NodeId node_id) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || writers->cached_pages.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await DropAllPages(adapter, node_id));
  co_return co_await WaitForSavedPages(adapter, node_id);
}

Task<Result<>> PrepareUnlock(Adapter& adapter, NodeId node_id, ByteRange range) {
  // No other mount can take the released range while the mapping lock covers it.
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || ListProgramLocks(adapter, node_id).empty()) co_return {};
  if (writers->mapping_lock_range && Contains(*writers->mapping_lock_range, range)) co_return {};
  co_return co_await FlushPages(adapter, node_id);
}

Task<> ReleaseLocks(Adapter& adapter, NodeId node_id, Task<> release) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || !NeedsProgramLocks(adapter, node_id, *writers))
    co_return co_await DetachInOutage(adapter.session, adapter.nodes.GetFileId(node_id), std::move(release));
  adapter.SpawnTask(ReleaseAfterSave(adapter, node_id, writers, std::move(release)));
  OutageWait outage(GetSetOfNode(adapter, node_id), adapter.node_progress);
  while (writers->deferred_release_count > 0 && writers->save_result && !outage.IsConfirmed())
    co_await adapter.node_progress.Wait();
}

Task<Result<>> WaitForDeferredReleases(Adapter& adapter, NodeId node_id) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || writers->deferred_release_count == 0) co_return {};
  const uint64_t save_count = writers->started_save_count + 1;
  for (OutageWait outage(GetSetOfNode(adapter, node_id), adapter.node_progress);
       writers->deferred_release_count > 0; co_await adapter.node_progress.Wait()) {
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
    if (!ListProgramLocks(adapter, node_id).empty()) co_return;
    writers->mapping_lock_range.reset();
  }
  co_await locks.CloseDescription(caller.file_id, caller.description_id);
}

void HandleRetrieveReply(fuse_req_t handle, void* /*cookie*/, fuse_ino_t /*node_id*/, off_t /*offset*/,
                         fuse_bufvec* /*bytes*/) {
  Adapter& adapter = *static_cast<Adapter*>(fuse_req_userdata(handle));
  ++adapter.received_barrier_count;
  adapter.node_progress.NotifyAll();
  fuse_reply_none(handle);
}

}  // namespace mendfs::fuse
