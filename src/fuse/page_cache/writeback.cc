#include "fuse/page_cache/writeback.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "client/data/compare_and_write.h"
#include "client/inodes.h"
#include "fuse/page_cache/isolated_nodes.h"
#include "fuse/page_cache/mapped_writes.h"
#include "fuse/page_cache/page_access.h"
#include "fuse/page_cache/page_hashes.h"
#include "fuse/page_cache/page_merges.h"

namespace mendfs::fuse {
namespace {

// A merge of the file's edits makes each running save read its range again.
constexpr size_t kMaxRunningSaveCount = 8;
constexpr Duration kSaveRetryInterval = 200ms;
// The second half is only for files with few unsaved bytes, so that one large job cannot displace them.
constexpr size_t kMaxUnsavedBytes = size_t{512} << 20U;
constexpr size_t kMaxSmallFileBytes = size_t{1} << 20U;

// Consecutive pages, of which only the last may be short.
struct PageRun {
  uint64_t GetOffset() const { return first_index * GetPageBytes(); }
  uint64_t GetLength() const { return (pages.size() - 1) * GetPageBytes() + pages.back().bytes.GetSize(); }

  uint64_t first_index = 0;
  std::vector<UnsavedPage> pages;
  // Of the latest merge.
  std::vector<PageHash> new_hashes;
  std::optional<uint64_t> overwritten_index;  // See MergedStores.
};

bool IsOverLimit(const Adapter& adapter, const WriterState& writers) {
  const bool is_small = writers.unsaved_pages.size() * GetPageBytes() <= kMaxSmallFileBytes;
  return adapter.unsaved_page_token.use_count() * GetPageBytes() > kMaxUnsavedBytes / (is_small ? 1 : 2);
}

// Returns the run that starts at the first unsaved page from `min_index` on. It is empty if there is none.
PageRun CopyPageRun(const WriterState& writers, uint64_t min_index) {
  PageRun run;
  for (auto page = writers.unsaved_pages.lower_bound(min_index); page != writers.unsaved_pages.end();
       ++page) {
    if (run.pages.empty()) {
      run.first_index = page->first;
    } else if (page->first * GetPageBytes() != run.GetOffset() + run.GetLength() ||
               run.GetLength() == kMaxAtomicBytes) {
      break;
    }
    run.pages.push_back(page->second);
  }
  return run;
}

// Fails if another mount has truncated all pages, or has changed one whose base cannot be read.
Result<Buffer> MergePageRun(const Adapter& adapter, const WriterState& writers, PageRun& run,
                            std::string_view stored_bytes) {
  if (stored_bytes.empty())
    return MakeError(EIO, "the file has been truncated below {} bytes", run.GetOffset() + 1);
  std::string bytes;
  run.new_hashes.clear();
  run.overwritten_index.reset();
  for (uint64_t index = run.first_index; const UnsavedPage& page : run.pages) {
    const std::string_view stored_page = GetPage(stored_bytes, bytes.size());
    const std::optional<PageHash> old_hash =
        FindMatchingHash(writers, index, stored_page, page.bytes.GetSize());
    if (old_hash && stored_page.size() >= page.bytes.GetSize()) {
      const std::string merged = MergePage(stored_page, page);
      const size_t length = std::max(old_hash->length, page.bytes.GetSize());
      run.new_hashes.push_back(RetainPage(adapter, std::string_view(merged).substr(0, length)));
      bytes += merged;
    } else {
      ASSIGN_OR_RETURN(const MergedStores merged,
                       MergeStores(writers.cached_pages.at(index).hash, page, stored_page));
      if (merged.has_overwritten_store) run.overwritten_index = index;
      run.new_hashes.push_back(RetainPage(adapter, merged.written_page));
      bytes += merged.bytes;
    }
    ++index;
  }
  bytes.resize(std::min<size_t>(bytes.size(), run.GetLength()));
  return Buffer::Adopt(std::move(bytes));
}

// `is_final` means that no further attempt follows.
void RecordSaveOutcome(WriterState& writers, const PageRun& run, const Result<>& result, bool is_final) {
  for (size_t position = 0; position < run.pages.size(); ++position) {
    if (result) writers.cached_pages[run.first_index + position].hash = run.new_hashes[position];
    const auto page = writers.unsaved_pages.find(run.first_index + position);
    if (page == writers.unsaved_pages.end()) continue;
    std::vector<PageHash>& attempted_hashes = page->second.attempted_hashes;
    if (result) attempted_hashes.clear();
    if (!is_final && HasErrorCode(result, EIO) && position < run.new_hashes.size() &&
        std::ranges::count(attempted_hashes, run.new_hashes[position]) == 0)
      attempted_hashes.push_back(run.new_hashes[position]);
    // A later writeback may have replaced the bytes.
    if (is_final && page->second.bytes.GetView().data() == run.pages[position].bytes.GetView().data())
      writers.unsaved_pages.erase(page);
  }
}

// Returns only the errors after which the pages stay unsaved.
Task<Result<>> SavePageRun(Adapter& adapter, NodeId node_id, WriterState& writers, PageRun run) {
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  const uint64_t offset = run.GetOffset();
  Result<> result =
      co_await ExcludeOtherMounts(adapter, node_id, writers, {offset, offset + run.GetLength()});
  bool has_conflict = HasErrorCode(result, EAGAIN);
  if (has_conflict) result.error().code = EIO;
  // The request names whichever handle mapped the file last, so the fence covers the whole mount.
  const LockFence fence = adapter.session.file_locks.MakeFileFence(file_id);
  const auto merge_pages = [&](std::string_view stored_bytes) {
    Result<Buffer> bytes = MergePageRun(adapter, writers, run, stored_bytes);
    has_conflict = !bytes;
    if (bytes) RecordStores(adapter, node_id, writers, offset, stored_bytes, bytes->GetView());
    return bytes;
  };
  if (result) {
    const ByteRange range{offset, offset + run.pages.size() * GetPageBytes()};
    result = co_await CompareAndWrite(adapter.session, file_id, range, merge_pages, fence);
  }
  if (result) co_await DropPagesOfIsolatedNodes(adapter, file_id);
  const bool is_final = result || has_conflict || !fence.CheckKnownState() || HasErrorCode(result, ESTALE) ||
                        HasErrorCode(result, EFBIG);
  RecordSaveOutcome(writers, run, result, is_final);
  if (!is_final) co_return result;
  if (result && run.overwritten_index) result = tl::unexpected(MakePageConflictError(*run.overwritten_index));
  if (!result) RecordDiscardedPages(adapter, node_id, writers, result.error());
  co_return {};
}

Task<Result<>> SavePagesOnce(Adapter& adapter, NodeId node_id, WriterState& writers) {
  const CallContext call(adapter.session.cluster.tracer.calls);
  CO_RETURN_IF_ERROR(co_await adapter.write_buffer.Flush(adapter.nodes.GetFileId(node_id)));
  PageAccess access(adapter, node_id, AccessMode::kSave);
  CO_RETURN_IF_ERROR(co_await access.WaitForTurn());
  TaskGroup saves(adapter.scheduler);
  for (uint64_t index = 0; !saves.HasFailed(); co_await saves.WaitUntilBelow(kMaxRunningSaveCount)) {
    PageRun run = CopyPageRun(writers, index);
    if (run.pages.empty()) break;
    index = run.first_index + run.pages.size();
    saves.Spawn(SavePageRun(adapter, node_id, writers, std::move(run)));
  }
  co_return co_await saves.Join();
}

// The pages of a removed file must not keep it from being deleted, which may be what a full set needs.
Task<bool> IsUnreachable(Adapter& adapter, NodeId node_id) {
  if (adapter.nodes.GetState(node_id).handle_count > 0) co_return false;
  const Result<InodePointer> inode = co_await ReadInode(adapter.session, adapter.nodes.GetFileId(node_id));
  co_return inode && (*inode)->CountNames() == 0;
}

// Belongs to no caller, so no signal ends it.
Task<> SavePages(Adapter& adapter, NodeId node_id, std::shared_ptr<WriterState> writers) {
  const NodeReference reference(adapter.nodes, node_id);
  const std::shared_ptr<void> keep_open = adapter.session.KeepOpen(adapter.nodes.GetFileId(node_id));
  // The first attempt includes the requests that arrive in this turn.
  co_await adapter.scheduler.Yield();
  while (!writers->unsaved_pages.empty()) {
    const bool is_last_attempt = adapter.is_stopping;
    ++writers->started_save_count;
    writers->save_result = co_await SavePagesOnce(adapter, node_id, *writers);
    ++writers->finished_save_count;
    adapter.node_progress.NotifyAll();
    if (writers->save_result) continue;
    // A quota can stay reached for good, and the pages would block reads and the renames of all ancestors.
    const bool exceeds_quota =
        HasErrorCode(writers->save_result, EDQUOT) && adapter.nodes.GetState(node_id).handle_count == 0;
    if (exceeds_quota) adapter.write_buffer.RecordFailure(adapter.nodes.GetFileId(node_id), EDQUOT);
    if (is_last_attempt || exceeds_quota ||
        (HasErrorCode(writers->save_result, ENOSPC) && co_await IsUnreachable(adapter, node_id))) {
      RecordDiscardedPages(adapter, node_id, *writers, writers->save_result.error());
      writers->unsaved_pages.clear();
    } else {
      co_await adapter.scheduler.Sleep(kSaveRetryInterval);
    }
  }
  writers->is_saving = false;
  writers->save_result = {};
  adapter.node_progress.NotifyAll();
  if (std::exchange(writers->has_deferred_unlock, false)) co_await FinishUnlock(adapter, node_id);
}

// Returns false if this mount has overwritten all of `bytes` since the kernel read them.
bool AddUnsavedPages(const Adapter& adapter, WriterState& writers, uint64_t offset, std::string_view bytes) {
  bool has_added_page = false;
  for (size_t begin = 0; begin < bytes.size(); begin += GetPageBytes()) {
    const uint64_t index = (offset + begin) / GetPageBytes();
    const auto missed = writers.missed_ranges.find(index);
    std::vector<ByteRange> missed_ranges =
        missed != writers.missed_ranges.end() ? missed->second : std::vector<ByteRange>();
    const auto is_whole_page = [](ByteRange range) { return range.end - range.begin == GetPageBytes(); };
    if (std::ranges::any_of(missed_ranges, is_whole_page)) continue;
    writers.cached_pages.try_emplace(index, CachedPage{HashPage({})});
    UnsavedPage& page = writers.unsaved_pages[index];
    page.bytes = Buffer::Copy(GetPage(bytes, begin));
    page.token = adapter.unsaved_page_token;
    page.missed_ranges = std::move(missed_ranges);
    has_added_page = true;
  }
  return has_added_page;
}

}  // namespace

void RecordDiscardedPages(Adapter& adapter, NodeId node_id, WriterState& writers, const Error& error) {
  adapter.nodes.GetState(node_id).has_mixed_pages = true;
  if (!writers.writeback_result) return;
  spdlog::warn("discarded mapped pages of file {}: {}", adapter.nodes.GetFileId(node_id), FormatError(error));
  writers.writeback_result = ConvertSaveResult(tl::unexpected(error));
}

Task<> WritePages(Adapter& adapter, NodeId node_id, uint64_t offset, Buffer bytes) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  MENDFS_CHECK(writers != nullptr);  // The request names a writable handle.
  const uint64_t end = offset + bytes.GetSize();
  adapter.kernel_pages.RecordWriteback(node_id, bytes.GetSize());
  if (!AddUnsavedPages(adapter, *writers, offset, std::exchange(bytes, {}).GetView())) co_return;
  const uint64_t save_count = writers->started_save_count + 1;
  if (!std::exchange(writers->is_saving, true)) adapter.SpawnTask(SavePages(adapter, node_id, writers));
  ++writers->writeback_count;
  // The kernel's wait for the reply is uninterruptible, so within the limit it ends at the first failure.
  OutageWait outage = MakeOutageWait(adapter, node_id);
  const auto must_wait = [&] {
    // The save may wait for the change of another mount, which waits for an invalidation.
    // It also waits for a reload that has the turn, and that may wait for these pages.
    if (writers->save_result && (adapter.kernel_pages.IsInvalidating(node_id) ||
                                 adapter.nodes.GetState(node_id).lowering_turn != nullptr))
      return false;
    return IsOverLimit(adapter, *writers) || (writers->save_result && !outage.IsConfirmed());
  };
  while (writers->is_saving && writers->finished_save_count < save_count && must_wait())
    co_await adapter.node_progress.Wait();
  if (!writers->save_result && IsOverLimit(adapter, *writers)) {
    writers->unsaved_pages.erase(writers->unsaved_pages.lower_bound(offset / GetPageBytes()),
                                 writers->unsaved_pages.upper_bound((end - 1) / GetPageBytes()));
    RecordDiscardedPages(adapter, node_id, *writers, writers->save_result.error());
  }
  --writers->writeback_count;
  adapter.node_progress.NotifyAll();
}

Task<Result<>> WaitForSavedPages(Adapter& adapter, NodeId node_id, ByteRange range) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  const auto has_unsaved_page = [&] {
    const auto page = writers->unsaved_pages.lower_bound(range.begin / GetPageBytes());
    return page != writers->unsaved_pages.end() && page->first * GetPageBytes() < range.end;
  };
  if (writers == nullptr || !has_unsaved_page()) co_return {};
  const uint64_t save_count = writers->started_save_count + 1;
  for (OutageWait outage = MakeOutageWait(adapter, node_id);
       has_unsaved_page() && writers->finished_save_count < save_count; co_await adapter.node_progress.Wait())
    CO_RETURN_IF_ERROR(outage.CheckRefusal());
  co_return has_unsaved_page() ? writers->save_result : Result<>();
}

Task<Result<>> WaitForPublishedPages(Adapter& adapter, NodeId node_id) {
  if (adapter.unsaved_page_token.use_count() == 1) co_return {};
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  const bool is_directory = absl::c_linear_search(adapter.nodes.GetNodeIds(file_id), node_id) &&
                            adapter.nodes.GetState(node_id).directory_attributes != nullptr;
  for (const auto& [mapped_id, writers] : std::map(adapter.mapped_nodes)) {
    if (writers.expired()) continue;
    std::vector<FileId> ancestor_ids = adapter.nodes.ListAncestors(mapped_id);
    if (ancestor_ids.empty()) {
      const NodeId parent_id = adapter.nodes.GetState(mapped_id).created_parent_id;
      ancestor_ids = parent_id == kRootNodeId ? std::vector{adapter.nodes.GetRootId()}
                                              : adapter.nodes.ListAncestors(parent_id);
    }
    // A file without a known location may be anywhere.
    const bool may_be_below =
        is_directory && (ancestor_ids.empty() || absl::c_linear_search(ancestor_ids, file_id));
    if (!may_be_below && adapter.nodes.GetFileId(mapped_id) != file_id) continue;
    const NodeReference reference(adapter.nodes, mapped_id);
    CO_RETURN_IF_ERROR(co_await WaitForSavedPages(adapter, mapped_id));
  }
  co_return {};
}

Result<> GetWritebackResult(const NodeState& node) {
  const std::shared_ptr<WriterState> writers = node.writers.lock();
  return writers != nullptr ? writers->writeback_result : Result<>();
}

Result<> ConvertSaveResult(Result<> result) {
  if (HasErrorCode(result, EROFS)) result.error().code = EIO;
  return result;
}

}  // namespace mendfs::fuse
