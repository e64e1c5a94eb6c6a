#include "server/storage/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/key_order.h"
#include "base/test_hooks.h"
#include "server/storage/segment_reader.h"

namespace mendfs {
namespace {

// The pause after a pass is a multiple of the pass's duration, within these bounds.
constexpr int kPauseFactor = 10;
constexpr Duration kMinPause = 10s;
constexpr Duration kMaxScrubPause = 24h;
// The rate is divided by this while the server is busy, and again while repair or compaction uses the disk.
constexpr int kSlowdown = 4;
// The pause between two listings of the segment files grows by this much for each file.
constexpr Duration kListingPausePerFile = 1ms;
constexpr Duration kIndexPollInterval = 1s;
constexpr size_t kStepRowCount = 1024;

// Like ListFragments, but returns only the damaged ones.
Result<SegmentReader::FragmentPage> FindDamagedFragments(SegmentReader& reader, uint64_t offset,
                                                         uint64_t end) {
  ASSIGN_OR_RETURN(SegmentReader::FragmentPage page, reader.ListFragments(offset, end));
  std::erase_if(page.fragments, [&reader](const StoredFragment& fragment) {
    const Result<> result = reader.VerifyFragment(fragment);
    return result || !IsDamage(result.error());
  });
  return page;
}

}  // namespace

// The index has passes of its own, because one over the segments takes weeks on a large disk.
void Scrubber::Start() {
  tasks_.Spawn(WatchIndex());
  if (core_.options.scrub_bytes_per_second == 0) return;
  tasks_.Spawn(RepeatPass(&Scrubber::ScrubMetadata));
  tasks_.Spawn(RepeatPass(&Scrubber::ScrubSegments));
  tasks_.Spawn(WatchSegmentFiles());
}

Task<> Scrubber::RepeatPass(Pass pass) {
  for (Duration pause = kMinPause; !core_.failure.HasFailed();) {
    co_await core_.scheduler.Sleep(pause);
    const TimePoint start = core_.scheduler.GetTime();
    core_.failure.Check(co_await (this->*pass)());
    pause = std::clamp(kPauseFactor * (core_.scheduler.GetTime() - start), kMinPause, kMaxScrubPause);
  }
}

Task<> Scrubber::WatchIndex() {
  while (!core_.failure.HasFailed()) {
    co_await core_.scheduler.Sleep(kIndexPollInterval);
    if (!core_.index.TakeBackgroundFailure()) continue;
    CountBranch("the index reports a failed scan");
    core_.failure.Check(co_await ReadIndex(/*is_paced=*/false));
  }
}

Task<> Scrubber::WatchSegmentFiles() {
  const auto& segments = core_.state.segments.GetSegments();
  while (true) {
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

// Goes from the newest segment to the oldest, so that neither new segments nor restarts prolong a pass.
Task<Result<>> Scrubber::ScrubSegments() {
  const auto& segments = core_.state.segments.GetSegments();
  SegmentNumber cursor = core_.state.totals.scrub_cursor;
  if (cursor == 0) cursor = std::numeric_limits<SegmentNumber>::max();
  for (uint64_t unsaved_bytes = 0; !core_.failure.HasFailed();) {
    const auto successor = segments.lower_bound(cursor);
    if (successor == segments.begin()) break;
    const auto [number, usage] = *std::prev(successor);
    co_await ScrubSegment(number, usage.size);
    cursor = number;
    unsaved_bytes += usage.size;
    // Saving costs a batch, which would be all that a small idle store ever writes.
    if (unsaved_bytes >= 4 * core_.superblock.segment_bytes) {
      SaveCursor(cursor);
      unsaved_bytes = 0;
    }
  }
  SaveCursor(0);
  co_return {};
}

Task<> Scrubber::ScrubSegment(SegmentNumber number, uint64_t end) {
  co_await core_.log.WaitUntilDurable(core_.log.GetPosition());
  const auto reader = std::make_shared<SegmentReader>(core_.volume, core_.superblock, number);
  for (uint64_t offset = 0; offset < end;) {
    has_shared_disk_ |= core_.budget.GetPermitCount() != permit_count_;
    co_await core_.bulk_io.LoadBatches(WorkQueue::kBackground, reader, offset,
                                       std::min(end, offset + reader->GetWindowBytes()));
    permit_count_ = core_.budget.GetPermitCount();
    auto verify = [reader, offset, end] { return FindDamagedFragments(*reader, offset, end); };
    const auto page = co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(verify));
    if (!core_.state.segments.GetSegments().contains(number)) co_return;
    if (!page) {
      spdlog::warn("the scrub cannot read segment {}: {}", number, FormatError(page.error()));
      // The compactor verifies each blob of a damaged segment.
      if (IsDamage(page.error())) core_.damaged_segments.insert(number);
      co_return;
    }
    for (const StoredFragment& fragment : page->fragments)
      std::ignore = co_await damage_handler_.RestoreOrDiscardFragment(fragment);
    co_await Pace(page->next_offset - offset);
    offset = page->next_offset;
  }
}

Task<Result<>> Scrubber::ScrubMetadata() {
  Volume& volume = core_.volume;
  Index& index = core_.index;
  CO_RETURN_IF_ERROR(co_await volume.RunJob(WorkQueue::kBackground, [&volume, &index]() -> Result<> {
    const Result<Superblock> superblock =
        ReadOrDetectDamage(volume, [&] { return LoadSuperblock(volume, /*adopts_copy=*/false); });
    if (HasErrorCode(superblock, ENOENT)) return MakeError(EUCLEAN, "the superblock is missing");
    RETURN_IF_ERROR(superblock);
    return index.CheckFiles();
  }));
  co_return co_await ReadIndex(/*is_paced=*/true);
}

Task<Result<>> Scrubber::ReadIndex(bool is_paced) {
  for (TableId table = 0; table < kTableIdLimit; ++table) {
    if (table > kCheckpointTable && core_.state.totals.row_counts[table] == 0) continue;
    for (KeyRange range;;) {
      auto scan = [&index = core_.index, table, range] {
        return index.Scan(static_cast<char>(table), range, kStepRowCount, ScanMode::kUncached);
      };
      CO_ASSIGN_OR_RETURN(const IndexPage page,
                          co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(scan)));
      uint64_t bytes = 0;
      for (const Row& row : page.rows) bytes += row.key.size() + row.value.size();
      if (is_paced) co_await Pace(bytes);
      if (page.is_last) break;
      range.begin = GetSuccessorKey(page.rows.back().key);
    }
  }
  co_return {};
}

void Scrubber::SaveCursor(SegmentNumber cursor) {
  if (cursor == core_.state.totals.scrub_cursor || !space_.HasFreeBlocks()) return;
  core_.Mutate({.type = RecordType::kSetScrubCursor, .value = AsBytes(cursor)});
}

Waiter Scrubber::Pace(uint64_t bytes) {
  scrubbed_bytes_ += bytes;
  const std::chrono::duration<double> delay(static_cast<double>(bytes) /
                                            core_.options.scrub_bytes_per_second);
  const TimePoint now = core_.scheduler.GetTime();
  const bool shares_disk = std::exchange(has_shared_disk_, false);
  const int slowdown = (core_.budget.IsBusy() ? kSlowdown : 1) * (shares_disk ? kSlowdown : 1);
  next_read_time_ = std::max(next_read_time_, now) + std::chrono::duration_cast<Duration>(delay * slowdown);
  return core_.scheduler.Sleep(next_read_time_ - now);
}

}  // namespace mendfs
