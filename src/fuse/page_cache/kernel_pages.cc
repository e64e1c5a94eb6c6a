#include "fuse/page_cache/kernel_pages.h"

#include <algorithm>
#include <bit>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/adapter.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/page_access.h"

namespace mendfs::fuse {
namespace {

struct RangeInvalidation {
  ByteRange range;
  std::optional<Result<>> result;
};

Task<> SendInvalidation(Adapter& adapter, NodeId node_id, std::shared_ptr<RangeInvalidation> invalidation) {
  const auto [begin, end] = invalidation->range;
  invalidation->result = co_await adapter.notifier.Send({.kind = Notification::Kind::kInvalidatePages,
                                                         .node_id = node_id,
                                                         .size = end - begin,
                                                         .offset = begin});
  adapter.node_progress.NotifyAll();
}

std::vector<ByteRange> SubtractRanges(ByteRange range, std::list<ByteRange> excluded_ranges) {
  excluded_ranges.sort([](ByteRange left, ByteRange right) { return left.begin < right.begin; });
  std::vector<ByteRange> ranges;
  for (const ByteRange excluded : excluded_ranges) {
    if (range.begin >= range.end || !excluded.Overlaps(range)) continue;
    if (range.begin < excluded.begin) ranges.push_back({range.begin, excluded.begin});
    range.begin = excluded.end;
  }
  if (range.begin < range.end) ranges.push_back(range);
  return ranges;
}

}  // namespace

KernelPages::PendingRead::PendingRead(KernelPages& pages, NodeId node_id, ByteRange range)
    : pages_(pages), node_id_(node_id) {
  NodePages& node = pages.pages_by_node_.try_emplace(node_id, pages.adapter_.nodes, node_id).first->second;
  position_ = node.locked_ranges.insert(node.locked_ranges.end(), range);
  node.end_offset = std::max(node.end_offset, std::bit_ceil(range.end));
  if (node.is_invalidating) pages.adapter_.node_progress.NotifyAll();
}

KernelPages::PendingRead::~PendingRead() {
  pages_.pages_by_node_.at(node_id_).locked_ranges.erase(position_);
  pages_.EraseIfUnused(node_id_);
}

void KernelPages::EraseIfUnused(NodeId node_id) {
  const NodePages& pages = pages_by_node_.at(node_id);
  if (pages.locked_ranges.empty() && pages.deadline == kNoDeadline && !pages.is_invalidating)
    pages_by_node_.erase(node_id);
}

bool KernelPages::IsOpen(FileId file_id) {
  return std::ranges::any_of(adapter_.nodes.GetNodeIds(file_id), [this](NodeId node_id) {
    return adapter_.nodes.GetState(node_id).handle_count > 0;
  });
}

bool KernelPages::IsInvalidating(NodeId node_id) const {
  const auto found = pages_by_node_.find(node_id);
  return found != pages_by_node_.end() && found->second.is_invalidating;
}

bool KernelPages::SetNodeDeadline(NodeId node_id, NodePages& pages, TimePoint deadline) const {
  if (adapter_.nodes.GetState(node_id).IsOutdated()) return true;  // See ServeOutdatedPageRead.
  if (pages.deadline == deadline && pages.deadline_end_offset == pages.end_offset) return true;
  if (!adapter_.notifier.TryPost({.kind = Notification::Kind::kSetPageDeadline,
                                  .node_id = node_id,
                                  .size = pages.end_offset,
                                  .deadline = deadline}))
    return false;
  pages.deadline = deadline;
  pages.deadline_end_offset = pages.end_offset;
  return true;
}

bool KernelPages::SetDeadline(FileId file_id, TimePoint deadline) {
  return std::ranges::all_of(adapter_.nodes.GetNodeIds(file_id), [&](NodeId node_id) {
    const auto found = pages_by_node_.find(node_id);
    return found == pages_by_node_.end() || SetNodeDeadline(node_id, found->second, deadline);
  });
}

// An invalidation blocks on the pages of a READ that waits for the next lease. Each range that such a READ
// overlaps is therefore replaced by the ranges around it.
Task<bool> KernelPages::InvalidateNode(NodeId node_id, TimePoint timeout_time) {
  NodePages& pages = pages_by_node_.at(node_id);
  std::list<std::shared_ptr<RangeInvalidation>> invalidations;
  const auto start_invalidations = [&](ByteRange whole_range) {
    for (const ByteRange range : SubtractRanges(whole_range, pages.locked_ranges)) {
      invalidations.push_back(std::make_shared<RangeInvalidation>(range));
      adapter_.SpawnTask(SendInvalidation(adapter_, node_id, invalidations.back()));
    }
  };
  start_invalidations({0, std::min(pages.end_offset, kMaxFileBytes)});
  while (!invalidations.empty()) {
    if (adapter_.is_stopping || adapter_.scheduler.GetTime() >= timeout_time) co_return false;
    co_await adapter_.node_progress.Wait(timeout_time);
    for (const auto& invalidation : std::exchange(invalidations, {})) {
      const auto overlaps = [&](ByteRange range) { return range.Overlaps(invalidation->range); };
      if (invalidation->result) {
        if (!*invalidation->result) co_return false;
      } else if (std::ranges::any_of(pages.locked_ranges, overlaps)) {
        start_invalidations(invalidation->range);
      } else {
        invalidations.push_back(invalidation);
      }
    }
  }
  co_return true;
}

Task<bool> KernelPages::Invalidate(FileId file_id, TimePoint timeout_time) {
  bool is_complete = true;
  for (const NodeId node_id : adapter_.nodes.GetNodeIds(file_id)) {
    const auto found = pages_by_node_.find(node_id);
    if (found == pages_by_node_.end()) continue;
    NodePages& pages = found->second;
    pages.is_invalidating = true;
    adapter_.node_progress.NotifyAll();  // The pending WRITE requests end.
    NodeState& node = adapter_.nodes.GetState(node_id);
    if (adapter_.caches_reads && node.handle_count == 0 && node.writers.expired()) {
      node.has_unleased_pages = true;
      SetNodeDeadline(node_id, pages, kNoDeadline);
    } else if (co_await InvalidateNode(node_id, timeout_time)) {
      if (GetSetOfNode(adapter_, node_id).HasQuorum()) co_await RetainPinnedBytes(adapter_, node_id);
      node.page_versions.clear();
      node.has_mixed_pages = false;
      SetNodeDeadline(node_id, pages, kNoDeadline);
    } else {
      is_complete = false;
    }
    // A deadline that the notification process still has only drops the pages again.
    pages.deadline = kNoDeadline;
    pages.is_invalidating = false;
    EraseIfUnused(node_id);
  }
  co_return is_complete;
}

}  // namespace mendfs::fuse
