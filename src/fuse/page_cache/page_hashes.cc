#include "fuse/page_cache/page_hashes.h"

#include <fuse_lowlevel.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "fuse/page_cache/page_merges.h"
#include "fuse/page_cache/writeback.h"

namespace mendfs::fuse {
namespace {

// The kernel evicts pages without notice, so only an invalidation lets the mount forget their hashes.
constexpr size_t kMaxCachedPageCount = size_t{1} << 20U;
constexpr size_t kMaxUncountedPageCount = size_t{1} << 14U;

Task<> DropPagesOfAllNodes(Adapter& adapter) {
  adapter.is_dropping_pages = true;
  const auto drop_pages = [&](NodeId node_id) -> Task<> {
    const NodeReference reference(adapter.nodes, node_id);
    // The READ that has reached the limit still holds its pages.
    co_await adapter.scheduler.Yield();
    std::ignore = co_await DropAllPages(adapter, node_id);
  };
  TaskGroup drops(adapter.scheduler);
  for (const auto& [node_id, writers] : adapter.mapped_nodes) drops.Spawn(drop_pages(node_id));
  co_await drops.WaitForAll();
  adapter.is_dropping_pages = false;
}

void LimitCachedPages(Adapter& adapter) {
  if (adapter.uncounted_page_count < kMaxUncountedPageCount) return;
  adapter.uncounted_page_count = 0;
  std::erase_if(adapter.mapped_nodes, [](const auto& entry) { return entry.second.expired(); });
  size_t page_count = 0;
  for (const auto& [node_id, writers] : adapter.mapped_nodes)
    page_count += writers.lock()->cached_pages.size();
  const bool is_over_limit = page_count > kMaxCachedPageCount || adapter.page_copies.IsOverMemoryLimit();
  if (is_over_limit && !adapter.is_dropping_pages) adapter.SpawnTask(DropPagesOfAllNodes(adapter));
}

Task<Result<>> InvalidatePages(Adapter& adapter, NodeId node_id, ByteRange range, bool waits_for_writebacks) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  const uint64_t read_count = writers != nullptr ? writers->read_count : 0;
  CO_RETURN_IF_ERROR(co_await adapter.notifier.Send({.kind = Notification::Kind::kInvalidatePages,
                                                     .node_id = node_id,
                                                     .size = range.end - range.begin,
                                                     .offset = range.begin}));
  if (read_count == 0) co_return {};
  // Linux 6.12 writes back copies of the pages, so the invalidation does not wait for a writeback that had
  // begun before it. The kernel queues further WRITE requests as earlier ones end.
  for (co_await WaitForQueuedRequests(adapter, node_id); writers->writeback_count > 0;
       co_await WaitForQueuedRequests(adapter, node_id)) {
    if (!waits_for_writebacks) co_return {};
    while (writers->writeback_count > 0) co_await adapter.node_progress.Wait();
  }
  auto page = writers->cached_pages.lower_bound(range.begin / GetPageBytes());
  while (page != writers->cached_pages.end() && page->first * GetPageBytes() < range.end) {
    if (page->second.read_number > read_count || writers->unsaved_pages.contains(page->first)) {
      ++page;
    } else {
      writers->missed_ranges.erase(page->first);
      page = writers->cached_pages.erase(page);
    }
  }
  co_return {};
}

// The kernel has dropped the page, so it gets the stored one as its base if another mount has changed that.
void RebaseUnsavedPage(Adapter& adapter, NodeId node_id, WriterState& writers, uint64_t index,
                       std::string_view stored_page) {
  UnsavedPage& page = writers.unsaved_pages.at(index);
  if (stored_page.size() >= page.bytes.GetSize() &&
      FindMatchingHash(writers, index, stored_page, stored_page.size()))
    return;
  PageHash& base = writers.cached_pages.at(index).hash;
  Result<MergedStores> merged = MergeStores(base, page, stored_page);
  if (!merged && FindMatchingHash(writers, index, stored_page, page.bytes.GetSize())) return;
  if (!merged || merged->has_overwritten_store)
    RecordDiscardedPages(adapter, node_id, writers, merged ? MakePageConflictError(index) : merged.error());
  if (!merged || stored_page.empty()) {
    writers.unsaved_pages.erase(index);
    return;
  }
  page = {.bytes = Buffer::Adopt(std::move(merged->bytes)), .token = page.token};
  base = RetainPage(adapter, stored_page);
}

}  // namespace

uint64_t GetPageBytes() { return getpagesize(); }

std::string_view GetPage(std::string_view bytes, size_t begin) {
  return bytes.substr(std::min(begin, bytes.size()), GetPageBytes());
}

// Ignores trailing zeros, with which the kernel fills the last page of a file that may grow.
PageHash HashPage(std::string_view page) {
  const std::string_view used_bytes = page.substr(0, page.find_last_not_of('\0') + 1);
  return {HashBytes(used_bytes), page.size()};
}

std::optional<PageHash> FindMatchingHash(const WriterState& writers, uint64_t index,
                                         std::string_view stored_page, size_t used_length) {
  const auto matches = [&](const PageHash& hash) {
    return HashPage(stored_page.substr(0, std::max(hash.length, used_length))).value == hash.value;
  };
  const auto cached = writers.cached_pages.find(index);
  PageHash expected = cached != writers.cached_pages.end() ? cached->second.hash : HashPage({});
  if (matches(expected)) return expected;
  const auto unsaved = writers.unsaved_pages.find(index);
  if (unsaved == writers.unsaved_pages.end()) return std::nullopt;
  const auto attempted = std::ranges::find_if(unsaved->second.attempted_hashes, matches);
  return attempted != unsaved->second.attempted_hashes.end() ? std::optional(*attempted) : std::nullopt;
}

std::string MergePage(std::string_view stored_page, const UnsavedPage& page) {
  std::string merged(stored_page);
  page.bytes.GetView().copy(merged.data(), merged.size());
  for (const auto [begin, end] : page.missed_ranges) {
    if (begin < merged.size()) stored_page.copy(merged.data() + begin, end - begin, begin);
  }
  return merged;
}

Buffer RecordPageRead(Adapter& adapter, NodeId node_id, ByteRange range, Buffer stored_bytes) {
  // The kernel drops all pages at each mmap, so a mapping has none that were read before its handle existed.
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || !writers->may_be_mapped) return stored_bytes;
  adapter.mapped_nodes[node_id] = writers;
  ++writers->read_count;
  std::string merged;
  // The kernel fills the rest of a short read with zeros.
  for (size_t begin = 0; begin < range.end - range.begin; begin += GetPageBytes()) {
    const uint64_t index = (range.begin + begin) / GetPageBytes();
    const std::string_view stored_page = GetPage(stored_bytes.GetView(), begin);
    ++adapter.uncounted_page_count;
    writers->missed_ranges.erase(index);
    if (writers->unsaved_pages.contains(index))
      RebaseUnsavedPage(adapter, node_id, *writers, index, stored_page);
    CachedPage& cached = writers->cached_pages[index];
    cached.read_number = writers->read_count;
    if (const auto unsaved = writers->unsaved_pages.find(index); unsaved == writers->unsaved_pages.end()) {
      cached.hash = RetainPage(adapter, stored_page);
    } else if (!stored_page.empty()) {
      if (merged.empty()) merged = stored_bytes.GetView();
      merged.replace(begin, stored_page.size(), MergePage(stored_page, unsaved->second));
    }
  }
  LimitCachedPages(adapter);
  return merged.empty() ? stored_bytes : Buffer::Adopt(std::move(merged));
}

Task<> WaitForQueuedRequests(Adapter& adapter, NodeId node_id) {
  const uint64_t barrier_count = adapter.sent_barrier_count + 1;
  if (fuse_lowlevel_notify_retrieve(adapter.kernel, node_id, 0, 0, nullptr) != 0) co_return;
  adapter.sent_barrier_count = barrier_count;
  while (adapter.received_barrier_count < barrier_count && !adapter.is_stopping)
    co_await adapter.node_progress.Wait();
}

Task<Result<>> DropPages(Adapter& adapter, NodeId node_id, ByteRange range) {
  return InvalidatePages(adapter, node_id, range, /*waits_for_writebacks=*/false);
}

Task<Result<>> DropAllPages(Adapter& adapter, NodeId node_id) {
  return InvalidatePages(adapter, node_id, {0, kMaxFileBytes}, /*waits_for_writebacks=*/true);
}

}  // namespace mendfs::fuse
