#include "client/data/blob_repacker.h"

#include <algorithm>
#include <map>

#include "base/test_hooks.h"
#include "client/data/compare_and_write.h"
#include "client/data/extent_edits.h"
#include "client/data/pages.h"

namespace mendfs {
namespace {

// Less would not free a block of the disk.
constexpr size_t kMinGarbageBytes = 4096;
// A file that is overwritten without a pause is repacked after this many delays.
constexpr int kMaxDelayCount = 10;
constexpr size_t kMaxRunningCount = 8;

// Returns the range from the first to the last live byte of each blob within `window` that is under half
// live. Newer blobs lie wholly inside or outside such a range, so its repack makes no other blob sparse.
// REQUIRES: `extents` are all those that overlap `window`.
std::vector<ByteRange> FindSparseSpans(const Extents& extents, ByteRange window) {
  struct Usage {
    ByteRange span;
    uint64_t live_bytes = 0;
  };
  std::map<BlobId, Usage> usages;
  for (const Extent& extent : extents) {
    const uint64_t blob_begin = extent.range.begin - extent.blob_offset;
    if (!extent.blob || blob_begin < window.begin || blob_begin + extent.blob->size > window.end) continue;
    Usage& usage = usages.try_emplace(*extent.blob, extent.range).first->second;
    usage.span.end = extent.range.end;
    usage.live_bytes += extent.range.end - extent.range.begin;
  }
  std::vector<ByteRange> spans;
  for (const auto& [id, usage] : usages) {
    if (id.size > 2 * usage.live_bytes &&
        id.size >= usage.live_bytes + LimitMinGarbageBytes(kMinGarbageBytes))
      spans.push_back(usage.span);
  }
  return spans;
}

// Returns disjoint ranges of at most kMaxAtomicBytes that cover exactly `ranges`.
// REQUIRES: any two of those are disjoint, or one contains the other.
std::vector<ByteRange> JoinRanges(std::vector<ByteRange> ranges) {
  std::ranges::sort(ranges, {}, [](ByteRange range) { return std::pair(range.begin, ~range.end); });
  std::vector<ByteRange> joined;
  for (const ByteRange range : ranges) {
    if (!joined.empty() && range.begin <= joined.back().end &&
        range.end - joined.back().begin <= kMaxAtomicBytes) {
      joined.back().end = std::max(joined.back().end, range.end);
    } else {
      joined.push_back(range);
    }
  }
  return joined;
}

}  // namespace

BlobRepacker::BlobRepacker(Session& session)
    : session_(session),
      drain_started_(session.scheduler),
      repack_finished_(session.scheduler),
      tasks_(session.scheduler) {}

bool BlobRepacker::MayHaveSparseBlob(const Inode& inode) {
  const ExtentMap& map = inode.extent_map;
  return !map.pages.empty() || !FindSparseSpans(ResolveExtents({}, map.edits, {}), {}).empty();
}

// A blob that the range has cut and not replaced contains one of its ends.
void BlobRepacker::RecordOverwrite(FileId file_id, ByteRange range) {
  const auto [file, is_new] = files_.try_emplace(file_id);
  file->second.region_indexes.insert({range.begin / kMaxAtomicBytes, range.end / kMaxAtomicBytes});
  file->second.overwrite_time = session_.scheduler.GetTime();
  if (!is_new) return;
  // The task is no part of the call.
  const TraceId trace_id = session_.scheduler.GetTraceId();
  session_.scheduler.SetTraceId(kNoTrace);
  tasks_.Spawn(RepackAfterDelay(file_id));
  session_.scheduler.SetTraceId(trace_id);
}

Task<> BlobRepacker::Drain() {
  is_draining_ = true;
  drain_started_.NotifyAll();
  co_await tasks_.WaitForAll();
  is_draining_ = false;
}

// A failure leaves the garbage until the next overwrite in its region.
Task<> BlobRepacker::RepackAfterDelay(FileId file_id) {
  Scheduler& scheduler = session_.scheduler;
  // The writer may be about to replace the rest of the blob.
  const Duration delay = session_.cluster.timing.lease_duration / 2;
  while (!files_.at(file_id).region_indexes.empty()) {
    const TimePoint deadline = scheduler.GetTime() + kMaxDelayCount * delay;
    const auto get_start_time = [&] { return std::min(deadline, files_.at(file_id).overwrite_time + delay); };
    while (!is_draining_ && scheduler.GetTime() < get_start_time())
      co_await drain_started_.Wait(get_start_time());
    while (running_count_ >= kMaxRunningCount) co_await repack_finished_.Wait();
    ++running_count_;
    const Result<std::vector<ByteRange>> ranges =
        co_await ListRanges(file_id, std::exchange(files_.at(file_id).region_indexes, {}));
    for (size_t index = 0; ranges && index < ranges->size(); ++index) {
      if (!co_await RepackRange(file_id, (*ranges)[index])) break;
    }
    --running_count_;
    repack_finished_.NotifyOne();
  }
  files_.erase(file_id);
}

Task<Result<std::vector<ByteRange>>> BlobRepacker::ListRanges(FileId file_id,
                                                              absl::btree_set<uint64_t> region_indexes) {
  std::vector<ByteRange> ranges;
  const auto add_ranges = [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
    const Inode& inode = *snapshot->value.FindInode();
    for (; !region_indexes.empty(); region_indexes.erase(region_indexes.begin())) {
      // Contains each blob that overlaps the region.
      const uint64_t index = *region_indexes.begin();
      const ByteRange window{(std::max<uint64_t>(index, 1) - 1) * kMaxAtomicBytes,
                             std::min((index + 2) * kMaxAtomicBytes, kMaxFileBytes)};
      if (window.begin >= inode.size) break;
      CO_ASSIGN_OR_RETURN(const Extents extents,
                          co_await LoadExtents(session_, MakeInodeKey(file_id), inode.extent_map, window));
      for (const ByteRange span : FindSparseSpans(extents, window))
        std::ranges::transform(FindOverlap(extents, span), std::back_inserter(ranges), &Extent::range);
      co_await session_.scheduler.Yield();
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await ReadContent(session_, file_id, {}, add_ranges));
  co_return JoinRanges(std::move(ranges));
}

// Changes neither the times nor the holes of the file.
Task<Result<>> BlobRepacker::RepackRange(FileId file_id, ByteRange range) {
  const auto write = [&](const StoredRange& stored, WriteCondition condition) -> Task<Result<>> {
    uint64_t data_bytes = 0;
    for (const Extent& extent : stored.extents) data_bytes += extent.range.end - extent.range.begin;
    if (data_bytes < range.end - range.begin) co_return {};
    const auto add_edit = [&](Proposal& proposal, const Inode& inode) -> Result<> {
      if (!IsUnchangedSince(inode, condition.version.value(), range) &&
          IsEnabled(SafetyRule::kRepackChecksVersion))
        return MakeError(ECANCELED);
      RETURN_IF_ERROR(CheckExtentLimit(inode));
      // Like a merge, it frees more than it takes.
      RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kPages));
      CountBranch("sparse blob repacked");
      proposal.MarkFreesBlobs();
      const BlobId blob_id = proposal.AddBlob(stored.bytes);
      ChangeLayout(ModifyInode(proposal), [&](ExtentMap& map) { map.edits.push_back({range, blob_id}); });
      return {};
    };
    co_return co_await EditFile(session_, file_id, add_edit, {}, std::move(condition.reservation));
  };
  co_return co_await ReplaceRange(session_, file_id, range, write, {});
}

}  // namespace mendfs
