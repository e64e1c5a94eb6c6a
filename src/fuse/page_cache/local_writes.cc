#include "fuse/page_cache/local_writes.h"

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "fuse/page_cache/isolated_nodes.h"
#include "fuse/page_cache/page_access.h"
#include "fuse/page_cache/page_hashes.h"
#include "fuse/page_cache/page_merges.h"

namespace mendfs::fuse {
namespace {

// Returns the part of `range` in the page, relative to the page.
ByteRange GetPagePart(ByteRange range, uint64_t index) {
  const uint64_t offset = index * GetPageBytes();
  return {std::max(range.begin, offset) - offset, std::min(range.end - offset, GetPageBytes())};
}

// Returns the page's hash after `change`, or nothing if another mount has changed the bytes that remain.
Task<Result<std::optional<PageHash>>> HashChangedPage(Adapter& adapter, FileId file_id,
                                                      const WriterState& writers, const OwnChange& change,
                                                      uint64_t index) {
  const ByteRange part = GetPagePart(change.range, index);
  const uint64_t length = part.end - part.begin;
  std::string page;
  if (length < GetPageBytes()) {
    CO_ASSIGN_OR_RETURN(const Buffer stored,
                        co_await Read(adapter.session, file_id, index * GetPageBytes(), GetPageBytes()));
    const std::optional<PageHash> old_hash = FindMatchingHash(writers, index, stored.GetView(), 0);
    if (!old_hash) co_return std::nullopt;
    page = stored.GetView().substr(0, old_hash->length);
  }
  page.resize(change.is_truncation ? part.begin : std::max<size_t>(page.size(), part.end));
  if (change.bytes.GetSize() > 0) {
    change.bytes.GetView().copy(page.data() + part.begin, length,
                                index * GetPageBytes() + part.begin - change.range.begin);
  } else if (!change.is_truncation) {
    page.replace(part.begin, length, length, '\0');
  }
  co_return RetainPage(adapter, page);
}

// Returns the new hashes of the cached pages, by page index.
Task<Result<std::map<uint64_t, PageHash>>> HashChangedPages(Adapter& adapter, FileId file_id,
                                                            const WriterState& writers,
                                                            const OwnChange& change) {
  std::map<uint64_t, PageHash> hashes;
  // A truncation removes all its pages but the first.
  const uint64_t end = change.is_truncation ? change.range.begin : change.range.end;
  for (auto page = writers.cached_pages.lower_bound(change.range.begin / GetPageBytes());
       page != writers.cached_pages.end() && page->first * GetPageBytes() < end;) {
    const uint64_t index = page->first;
    CO_ASSIGN_OR_RETURN(const std::optional<PageHash> hash,
                        co_await HashChangedPage(adapter, file_id, writers, change, index));
    if (hash) hashes[index] = *hash;
    page = writers.cached_pages.upper_bound(index);
  }
  co_return hashes;
}

void TruncatePages(WriterState& writers, uint64_t size) {
  const auto erase_pages = [size](auto& pages) {
    pages.erase(pages.lower_bound((size + GetPageBytes() - 1) / GetPageBytes()), pages.end());
  };
  erase_pages(writers.cached_pages);
  erase_pages(writers.missed_ranges);
  erase_pages(writers.unsaved_pages);
  if (const auto page = writers.unsaved_pages.find(size / GetPageBytes());
      page != writers.unsaved_pages.end())
    page->second.bytes = page->second.bytes.Slice(0, size % GetPageBytes());
}

void AddMissedRange(std::vector<ByteRange>& ranges, ByteRange range) {
  const auto is_included = [range](ByteRange old) {
    return range.begin <= old.begin && old.end <= range.end;
  };
  std::erase_if(ranges, is_included);
  ranges.push_back(range);
}

// Returns true if `range` overlaps a cached page.
bool MarkMissedRanges(WriterState& writers, ByteRange range) {
  const auto first = writers.cached_pages.lower_bound(range.begin / GetPageBytes());
  auto page = first;
  for (; page != writers.cached_pages.end() && page->first * GetPageBytes() < range.end; ++page) {
    AddMissedRange(writers.missed_ranges[page->first], GetPagePart(range, page->first));
    if (const auto unsaved = writers.unsaved_pages.find(page->first); unsaved != writers.unsaved_pages.end())
      AddMissedRange(unsaved->second.missed_ranges, GetPagePart(range, page->first));
  }
  return page != first;
}

Task<Result<uint64_t>> ApplyChangeToNode(Adapter& adapter, NodeId node_id, OwnChange change,
                                         absl::FunctionRef<Task<Result<uint64_t>>()> apply_change) {
  NodeState& node = adapter.nodes.GetState(node_id);
  {
    PageAccess access(adapter, node_id, AccessMode::kChange);
    CO_RETURN_IF_ERROR(co_await access.WaitForTurn());
    // Only a truncation by path has no writable handle.
    const std::shared_ptr<WriterState> writers =
        node.writers.expired() ? std::make_shared<WriterState>() : node.writers.lock();
    CO_ASSIGN_OR_RETURN(const auto hashes, co_await HashChangedPages(
                                               adapter, adapter.nodes.GetFileId(node_id), *writers, change));
    CO_ASSIGN_OR_RETURN(const uint64_t offset, co_await apply_change());
    if (offset != change.range.begin) {
      if (change.is_truncation) node.has_mixed_pages |= !node.page_versions.empty();
      change.range = {offset, offset + change.bytes.GetSize()};
      if (change.is_truncation || node.page_versions.empty()) co_return offset;
    } else {
      for (const auto& [index, hash] : hashes) writers->cached_pages[index].hash = hash;
    }
    // The kernel adapts its pages to a truncation itself, and suspends their writeback until the reply.
    if (change.is_truncation) {
      TruncatePages(*writers, offset);
      co_return offset;
    }
    const bool has_cached_page = MarkMissedRanges(*writers, change.range);
    if (!has_cached_page && node.page_versions.empty()) co_return offset;
  }
  // The kernel may have read a page after it had dropped it for this change. The change has been applied.
  ++node.own_invalidation_count;
  std::ignore = co_await DropPages(adapter, node_id, change.range);
  --node.own_invalidation_count;
  adapter.node_progress.NotifyAll();
  co_return change.range.begin;
}

}  // namespace

Task<Result<uint64_t>> ApplyOwnChange(Adapter& adapter, NodeId node_id, OwnChange change,
                                      absl::FunctionRef<Task<Result<uint64_t>>()> apply_change) {
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  const Result<uint64_t> offset =
      co_await ApplyChangeToNode(adapter, node_id, std::move(change), apply_change);
  if (offset) co_await DropPagesOfIsolatedNodes(adapter, file_id);
  co_return offset;
}

}  // namespace mendfs::fuse
