#include "storage/scrubber.h"

#include <algorithm>

#include "base/key_order.h"
#include "storage/segment_reader.h"

namespace mendfs {
namespace {

// The pause after a pass is a multiple of the pass's duration, within these bounds.
constexpr int kPauseFactor = 10;
constexpr Duration kMinPause = 10s;
constexpr Duration kMaxPause = 24h;
// The rate is divided by this while the store is in use.
constexpr int kBusySlowdown = 4;
// The pause between two listings of the segment files grows by this much for each file.
constexpr Duration kListingPausePerFile = 1ms;
constexpr size_t kStepRowCount = 1024;

// Like ListBlobs, but returns only the damaged ones.
Result<SegmentReader::BlobPage> FindDamagedBlobs(SegmentReader& reader, uint64_t offset, uint64_t end) {
  ASSIGN_OR_RETURN(SegmentReader::BlobPage page, reader.ListBlobs(offset, end));
  std::erase_if(page.blobs, [&reader](const StoredBlob& blob) {
    const Result<> result = reader.VerifyBlob(blob);
    return result || !IsDamage(result.error());
  });
  return page;
}

}  // namespace

Task<> Scrubber::Run() {
  if (core_.options.scrub_bytes_per_second == 0) co_return;
  for (Duration pause = kMinPause; !core_.failure.HasFailed();) {
    co_await core_.scheduler.Sleep(pause);
    const TimePoint start = core_.scheduler.GetTime();
    co_await ScrubSegments();
    core_.failure.Check(co_await ScrubIndex());
    SaveCursor(0);
    pause = std::clamp(kPauseFactor * (core_.scheduler.GetTime() - start), kMinPause, kMaxPause);
  }
}

Task<> Scrubber::WatchSegmentFiles() {
  const auto& segments = core_.state.segments.GetSegments();
  while (core_.options.scrub_bytes_per_second != 0) {
    co_await core_.scheduler.Sleep(kMinPause + kListingPausePerFile * segments.size());
    std::vector<SegmentNumber> expected;
    for (const auto& [number, usage] : segments) expected.push_back(number);
    // A segment enters the table before its first write, which may still have to create its file.
    co_await core_.log.WaitUntilDurable(core_.log.GetPosition());
    auto find_missing = [&volume = core_.volume, expected = std::move(expected)] {
      std::vector<SegmentNumber> missing;
      if (const auto numbers = volume.ListSegments())
        std::ranges::set_difference(expected, *numbers, std::back_inserter(missing));
      return missing;
    };
    for (const SegmentNumber number :
         co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(find_missing))) {
      if (segments.contains(number)) core_.damaged_segments.insert(number);
    }
  }
}

Task<> Scrubber::ScrubSegments() {
  const auto& segments = core_.state.segments.GetSegments();
  const SegmentNumber last = segments.empty() ? 0 : segments.rbegin()->first;
  uint64_t saved_bytes = scrubbed_bytes_;
  for (SegmentNumber cursor = core_.state.totals.scrub_cursor; !core_.failure.HasFailed();) {
    const auto segment = segments.lower_bound(cursor);
    if (segment == segments.end() || segment->first > last) break;
    cursor = segment->first + 1;
    co_await ScrubSegment(segment->first, segment->second.size);
    // Saving costs a batch, which would be all that a small idle store ever writes.
    if (scrubbed_bytes_ - saved_bytes >= 4 * core_.superblock.segment_bytes) {
      SaveCursor(cursor);
      saved_bytes = scrubbed_bytes_;
    }
  }
}

Task<> Scrubber::ScrubSegment(SegmentNumber number, uint64_t end) {
  co_await core_.log.WaitUntilDurable(core_.log.GetPosition());
  const auto reader = std::make_shared<SegmentReader>(core_.volume, core_.superblock, number);
  for (uint64_t offset = 0; offset < end;) {
    auto verify = [reader, offset, end] { return FindDamagedBlobs(*reader, offset, end); };
    const auto page = co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(verify));
    if (!core_.state.segments.GetSegments().contains(number)) co_return;
    if (!page) {
      if (IsDamage(page.error())) core_.damaged_segments.insert(number);
      co_return;
    }
    for (const StoredBlob& blob : page->blobs) core_.DiscardDamagedBlob(blob.key, blob.location);
    co_await Pace(page->next_offset - offset);
    offset = page->next_offset;
  }
}

Task<Result<>> Scrubber::ScrubIndex() {
  Volume& volume = core_.volume;
  Index& index = core_.index;
  CO_RETURN_IF_ERROR(co_await volume.RunJob(WorkQueue::kBackground, [&volume, &index]() -> Result<> {
    const Result<Superblock> superblock = LoadSuperblock(volume, /*adopts_copy=*/false);
    if (HasErrorCode(superblock, ENOENT)) return MakeError(EUCLEAN, "the superblock is missing");
    RETURN_IF_ERROR(superblock);
    return index.CheckFiles();
  }));
  for (TableId table = 0; table <= kCheckpointTable; ++table) {
    for (KeyRange range;;) {
      auto scan = [&index, table, range] {
        return index.Scan(static_cast<char>(table), range, kStepRowCount, ScanMode::kUncached);
      };
      CO_ASSIGN_OR_RETURN(const IndexPage page,
                          co_await volume.RunJob(WorkQueue::kBackground, std::move(scan)));
      uint64_t bytes = 0;
      for (const Row& row : page.rows) bytes += row.key.size() + row.value.size();
      co_await Pace(bytes);
      if (page.is_last) break;
      range.begin = GetSuccessorKey(page.rows.back().key);
    }
  }
  co_return {};
}

void Scrubber::SaveCursor(SegmentNumber cursor) {
  if (cursor == core_.state.totals.scrub_cursor) return;
  core_.Mutate({.type = RecordType::kSetScrubCursor, .value = AsBytes(cursor)});
}

Waiter Scrubber::Pace(uint64_t bytes) {
  scrubbed_bytes_ += bytes;
  const std::chrono::duration<double> delay(static_cast<double>(bytes) /
                                            core_.options.scrub_bytes_per_second);
  return core_.scheduler.Sleep(
      std::chrono::duration_cast<Duration>(delay * (core_.IsIdle() ? 1 : kBusySlowdown)));
}

}  // namespace mendfs
