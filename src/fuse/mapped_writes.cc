#include "fuse/mapped_writes.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "client/compare_and_write.h"

namespace mendfs::fuse {
namespace {

// A merge of the file's edits makes each running writeback read its range again.
constexpr size_t kMaxRunningWritebackCount = 8;

uint64_t GetPageBytes() { return getpagesize(); }

// Ignores trailing zeros, with which the kernel fills the last page of a file that may grow.
uint64_t HashPage(std::string_view bytes, size_t offset) {
  const std::string_view page = bytes.substr(offset, GetPageBytes());
  return HashBytes(page.substr(0, page.find_last_not_of('\0') + 1));
}

Result<> CheckPagesUnchanged(const WriterState& writers, uint64_t offset, std::string_view stored_bytes) {
  for (size_t begin = 0; begin < stored_bytes.size(); begin += GetPageBytes()) {
    const auto hash = writers.page_hashes.find((offset + begin) / GetPageBytes());
    if (hash != writers.page_hashes.end() && hash->second != HashPage(stored_bytes, begin))
      return MakeError(EIO, "another writer has changed the mapped page at offset {}", offset + begin);
  }
  return {};
}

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
  const auto refuse_wait = [range]() -> Result<> {
    return MakeError(EIO, "another mount holds a lock on the mapped bytes {} to {}", range.begin, range.end);
  };
  CO_RETURN_IF_ERROR(co_await adapter.session.file_locks.SetLock(
      MakeMappingCaller(adapter, node_id), {LockFamily::kMapping, {LockMode::kExclusive, hull}},
      refuse_wait));
  writers.mapping_lock_range = hull;
  co_return {};
}

Task<Result<>> WriteUnchangedPages(Adapter& adapter, NodeId node_id, WriterState& writers, uint64_t offset,
                                   Buffer bytes, LockFence fence) {
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  CO_RETURN_IF_ERROR(co_await adapter.write_buffer.Flush(file_id));
  CO_RETURN_IF_ERROR(
      co_await ExcludeOtherMounts(adapter, node_id, writers, {offset, offset + bytes.GetSize()}));
  std::ranges::move(adapter.session.file_locks.MakeFence(MakeMappingCaller(adapter, node_id)).grants,
                    std::back_inserter(fence.grants));
  const auto check_bytes = [&](std::string_view stored) {
    return CheckPagesUnchanged(writers, offset, stored);
  };
  co_return co_await CompareAndWrite(adapter.session, file_id, offset, std::move(bytes), check_bytes, fence);
}

// Returns when the mount has received every request that the kernel had queued at the call.
Task<> WaitForQueuedRequests(Adapter& adapter, NodeId node_id) {
  const uint64_t barrier_count = adapter.sent_barrier_count + 1;
  if (fuse_lowlevel_notify_retrieve(adapter.kernel, node_id, 0, 0, nullptr) != 0) co_return;
  adapter.sent_barrier_count = barrier_count;
  while (adapter.received_barrier_count < barrier_count && !adapter.is_stopping)
    co_await adapter.node_progress.Wait();
}

}  // namespace

void RecordPageBytes(NodeState& node, uint64_t offset, std::string_view bytes) {
  // Without a writable handle there is no writable mapping, and the kernel drops all pages at each mmap.
  const std::shared_ptr<WriterState> writers = node.writers.lock();
  for (size_t begin = 0; writers != nullptr && begin < bytes.size(); begin += GetPageBytes())
    writers->page_hashes[(offset + begin) / GetPageBytes()] = HashPage(bytes, begin);
}

void ForgetPageBytes(NodeState& node, ByteRange range) {
  if (const std::shared_ptr<WriterState> writers = node.writers.lock()) {
    auto& hashes = writers->page_hashes;
    hashes.erase(hashes.lower_bound(range.begin / GetPageBytes()),
                 hashes.upper_bound(std::max(range.begin, range.end - 1) / GetPageBytes()));
  }
}

Task<Result<>> WritePages(Adapter& adapter, NodeId node_id, uint64_t offset, Buffer bytes, LockFence fence) {
  NodeState& node = adapter.nodes.GetState(node_id);
  const std::shared_ptr<WriterState> writers = node.writers.lock();
  MENDFS_CHECK(writers != nullptr);  // The request names a writable handle.
  ++writers->writeback_count;
  while (writers->running_writeback_count == kMaxRunningWritebackCount) co_await adapter.node_progress.Wait();
  ++writers->running_writeback_count;
  const Result<> result = co_await WriteUnchangedPages(adapter, node_id, *writers, offset, bytes, fence);
  if (result) {
    RecordPageBytes(node, offset, bytes.GetView());
  } else {
    // The kernel keeps the pages as if they had been saved.
    node.has_mixed_pages = true;
    if (writers->writeback_result) writers->writeback_result = result;
  }
  --writers->running_writeback_count;
  --writers->writeback_count;
  adapter.node_progress.NotifyAll();
  co_return result;
}

Result<> GetWritebackResult(const NodeState& node) {
  const std::shared_ptr<WriterState> writers = node.writers.lock();
  return writers != nullptr ? writers->writeback_result : Result<>();
}

Task<Result<>> FlushPages(Adapter& adapter, NodeId node_id) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || writers->page_hashes.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await adapter.notifier.Send({Notification::Kind::kInvalidatePages, node_id}));
  // Linux 6.12 writes back copies of the pages, so the invalidation does not wait for a writeback that had
  // begun before it. The kernel queues further WRITE requests as earlier ones end.
  while (true) {
    co_await WaitForQueuedRequests(adapter, node_id);
    if (writers->writeback_count == 0) co_return {};
    while (writers->writeback_count > 0) co_await adapter.node_progress.Wait();
  }
}

Task<Result<>> PrepareUnlock(Adapter& adapter, NodeId node_id, ByteRange range) {
  // No other mount can take the released range while the mapping lock covers it.
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || ListProgramLocks(adapter, node_id).empty()) co_return {};
  if (writers->mapping_lock_range && Contains(*writers->mapping_lock_range, range)) co_return {};
  co_return co_await FlushPages(adapter, node_id);
}

Task<> FinishUnlock(Adapter& adapter, NodeId node_id) {
  const LockCaller caller = MakeMappingCaller(adapter, node_id);
  FileLocks& locks = adapter.session.file_locks;
  if (locks.MakeFence(caller).grants.empty()) co_return;
  if (const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock()) {
    if (!ListProgramLocks(adapter, node_id).empty()) co_return;
    std::ignore = co_await FlushPages(adapter, node_id);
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
