#include "fuse/page_cache/kernel_pages.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/adapter.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/page_access.h"
#include "fuse/page_cache/page_hashes.h"

namespace mendfs::fuse {
namespace {

// See journal/bugs/page-leases-fail-at-scale.md.
constexpr Duration kDropDurationPerPage = 6us;
// Bounds for how long a mount that is dead, or that drops no page, delays the writers of its files.
constexpr Duration kMaxDropDuration = 10s;
constexpr Duration kWatchdogPollInterval = 10ms;
// An invalidation writes each page back once, and may wait for an earlier writeback of it.
constexpr uint64_t kMaxWritebacksPerPage = 2;

struct RangeInvalidation {
  ByteRange range;
  Signal* finished = nullptr;  // Null once nothing waits for the result.
  std::optional<Result<>> result;
};

Task<> SendInvalidation(Adapter& adapter, NodeId node_id, std::shared_ptr<RangeInvalidation> invalidation) {
  const auto [begin, end] = invalidation->range;
  invalidation->result = co_await adapter.notifier.Send({.kind = Notification::Kind::kInvalidatePages,
                                                         .node_id = node_id,
                                                         .size = end - begin,
                                                         .offset = begin});
  if (invalidation->finished != nullptr) invalidation->finished->NotifyAll();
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

KernelPages::NodePages::NodePages(Adapter& adapter, NodeId node_id)
    : reference(adapter.nodes, node_id), changed(adapter.scheduler) {}

KernelPages::PendingRead::PendingRead(KernelPages& pages, NodeId node_id, ByteRange range)
    : pages_(pages), node_id_(node_id) {
  NodePages& node = pages.pages_by_node_.try_emplace(node_id, pages.adapter_, node_id).first->second;
  position_ = node.locked_ranges.insert(node.locked_ranges.end(), range);
  node.end_offset = std::max(node.end_offset, std::bit_ceil(range.end));
  // An empty range stands for all pages before it, which the kernel has kept.
  const uint64_t byte_count = range.begin == range.end ? range.end : range.end - range.begin;
  pages.SetByteCount(node, std::min(node.byte_count + byte_count, node.end_offset));
  node.changed.NotifyAll();
}

KernelPages::PendingRead::~PendingRead() {
  pages_.pages_by_node_.at(node_id_).locked_ranges.erase(position_);
  pages_.EraseIfUnused(node_id_);
}

void KernelPages::SetByteCount(NodePages& pages, uint64_t byte_count) {
  byte_count_ += byte_count - std::exchange(pages.byte_count, byte_count);
}

void KernelPages::EraseIfUnused(NodeId node_id) {
  NodePages& pages = pages_by_node_.at(node_id);
  if (!pages.locked_ranges.empty() || pages.deadline_index || pages.is_invalidating) return;
  SetByteCount(pages, 0);
  pages_by_node_.erase(node_id);
}

Duration KernelPages::EstimateDropDuration() {
  const Duration duration = static_cast<int64_t>(byte_count_ / GetPageBytes()) * kDropDurationPerPage;
  return std::clamp(duration - adapter_.session.cluster.timing.GetPageDeadlineMargin() / 2, Duration::zero(),
                    kMaxDropDuration);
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

void KernelPages::RecordWriteback(NodeId node_id, uint64_t byte_count) {
  if (!IsInvalidating(node_id)) return;
  NodePages& pages = pages_by_node_.at(node_id);
  pages.written_byte_count += byte_count;
  if (pages.written_byte_count > kMaxWritebacksPerPage * pages.byte_count) return;
  pages.has_new_writeback = true;
  pages.progress_time = adapter_.scheduler.GetTime();
}

bool KernelPages::StoreDeadline(NodeId node_id, NodePages& pages, TimePoint deadline) const {
  DeadlineTable& table = adapter_.notifier.GetDeadlines();
  if (!pages.deadline_index) pages.deadline_index = table.AllocateEntry();
  if (!pages.deadline_index) return false;
  // Also an equal deadline, which the notification process may have taken early.
  table.SetDeadline(*pages.deadline_index, {node_id, pages.end_offset}, deadline);
  pages.deadline = deadline;
  return true;
}

bool KernelPages::SetDeadline(FileId file_id, TimePoint deadline) {
  return std::ranges::all_of(adapter_.nodes.GetNodeIds(file_id), [&](NodeId node_id) {
    const auto found = pages_by_node_.find(node_id);
    // See ServeOutdatedPageRead.
    if (found == pages_by_node_.end() || adapter_.nodes.GetState(node_id).IsOutdated()) return true;
    NodePages& pages = found->second;
    // The deadline ends an invalidation that is blocked. One that waits for each writeback only appears so.
    if (pages.is_invalidating && !std::exchange(pages.has_new_writeback, false)) return true;
    return StoreDeadline(node_id, pages, deadline);
  });
}

// An invalidation blocks on the pages of a READ that waits for the next lease. Each range that such a READ
// overlaps is therefore replaced by the ranges around it.
Task<KernelPages::InvalidationResult> KernelPages::InvalidateNode(NodeId node_id) {
  NodePages& pages = pages_by_node_.at(node_id);
  Scheduler& scheduler = adapter_.scheduler;
  std::list<std::shared_ptr<RangeInvalidation>> invalidations;
  const absl::Cleanup stop_waiting = [&] {
    for (const auto& invalidation : invalidations) invalidation->finished = nullptr;
  };
  const auto start_invalidations = [&](ByteRange whole_range) {
    for (const ByteRange range : SubtractRanges(whole_range, pages.locked_ranges)) {
      invalidations.push_back(std::make_shared<RangeInvalidation>(range, &pages.changed));
      adapter_.SpawnTask(SendInvalidation(adapter_, node_id, invalidations.back()));
    }
  };
  pages.progress_time = scheduler.GetTime();
  pages.written_byte_count = 0;
  pages.has_new_writeback = false;
  if (!pages.deadline_index)
    StoreDeadline(node_id, pages, scheduler.GetTime() + adapter_.session.cluster.timing.lease_duration);
  start_invalidations({0, std::min(pages.end_offset, kMaxFileBytes)});
  while (!invalidations.empty()) {
    const TimePoint timeout_time = pages.progress_time + kMaxDropDuration;
    if (adapter_.is_stopping || scheduler.GetTime() >= timeout_time) co_return InvalidationResult::kFailed;
    co_await pages.changed.Wait(
        std::min(timeout_time, std::max(pages.deadline, scheduler.GetTime() + kWatchdogPollInterval)));
    for (const auto& invalidation : std::exchange(invalidations, {})) {
      const auto overlaps = [&](ByteRange range) { return range.Overlaps(invalidation->range); };
      if (invalidation->result && *invalidation->result) continue;
      if (!invalidation->result && std::ranges::any_of(pages.locked_ranges, overlaps)) {
        invalidation->finished = nullptr;
        start_invalidations(invalidation->range);
      } else {
        invalidations.push_back(invalidation);  // After an error, the deadline drops the range.
      }
    }
    if (!invalidations.empty() && adapter_.notifier.GetDeadlines().GetCompletedTime() >= pages.deadline)
      co_return InvalidationResult::kLocked;
  }
  co_return InvalidationResult::kDropped;
}

void KernelPages::ClearDeadlines(FileId file_id) {
  for (const NodeId node_id : adapter_.nodes.GetNodeIds(file_id)) {
    const auto found = pages_by_node_.find(node_id);
    if (found == pages_by_node_.end()) continue;
    if (const std::optional<size_t> index = std::exchange(found->second.deadline_index, std::nullopt))
      adapter_.notifier.GetDeadlines().FreeEntry(*index);
    found->second.deadline = kNoDeadline;
    EraseIfUnused(node_id);
  }
}

Task<bool> KernelPages::Invalidate(FileId file_id) {
  bool is_complete = true;
  for (const NodeId node_id : adapter_.nodes.GetNodeIds(file_id)) {
    const auto found = pages_by_node_.find(node_id);
    if (found == pages_by_node_.end()) continue;
    NodePages& pages = found->second;
    NodeState& node = adapter_.nodes.GetState(node_id);
    if (adapter_.caches_reads && node.handle_count == 0 && node.writers.expired()) {
      node.has_unleased_pages = true;
      continue;
    }
    pages.is_invalidating = true;
    if (!node.writers.expired()) adapter_.node_progress.NotifyAll();  // The pending WRITE requests end.
    const InvalidationResult result = co_await InvalidateNode(node_id);
    if (result != InvalidationResult::kFailed && GetSetOfNode(adapter_, node_id).HasQuorum())
      co_await RetainPinnedBytes(adapter_, node_id);
    if (result == InvalidationResult::kDropped) {
      node.page_versions.clear();
      node.has_mixed_pages = false;
      uint64_t locked_byte_count = 0;
      for (const ByteRange range : pages.locked_ranges) locked_byte_count += range.end - range.begin;
      SetByteCount(pages, locked_byte_count);
    }
    is_complete &= result != InvalidationResult::kFailed;
    pages.is_invalidating = false;
  }
  if (is_complete) ClearDeadlines(file_id);
  co_return is_complete;
}

}  // namespace mendfs::fuse
