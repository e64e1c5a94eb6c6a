#include "server/storage/compactor.h"

#include <algorithm>

#include "base/key_order.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

constexpr Duration kBusyInterval = 200ms;
constexpr Duration kIdleInterval = 1s;
// A segment is evacuated if at most this share of it is live.
constexpr uint64_t kBusyLivePercent = 25;
constexpr uint64_t kIdleLivePercent = 70;
constexpr uint64_t kTightLivePercent = 90;
// Bounds on one step, which keep the scheduler's thread and the disk available to the foreground.
constexpr size_t kStepBlobCount = 1024;
constexpr uint64_t kStepBytes = uint64_t{4} << 20U;
constexpr size_t kStepDeletionCount = 64;

struct CopiedBlobs {
  std::vector<BlobLocation> locations;  // Of size 0 for a damaged blob.
  uint64_t batch_size = 0;
};

// Durably writes the intact `blobs` as one batch at the end of `target`.
Result<CopiedBlobs> CopyBlobs(SegmentReader& reader, const std::vector<StoredBlob>& blobs, SegmentFile& file,
                              SegmentExtent target, uint64_t store_id) {
  CopiedBlobs copied;
  Batch batch({.position = 0, .segment = target.number, .offset = target.size});
  for (const StoredBlob& blob : blobs) {
    Result<BlobBytes> result = reader.ReadBlob(blob);
    if (!result && !IsDamage(result.error())) return tl::unexpected(result.error());
    const BlobChange change{.current = result ? batch.AddBlob(blob.key, std::move(*result)) : BlobLocation()};
    if (result) batch.AddRecord({.type = RecordType::kChangeBlob, .key = blob.key, .value = AsBytes(change)});
    copied.locations.push_back(change.current);
  }
  AlignedBuffer buffer;
  copied.batch_size = batch.GetHeader().GetBatchSize();
  RETURN_IF_ERROR(file.Write(target.size, batch.Encode(store_id, buffer)));
  RETURN_IF_ERROR(file.Sync());
  return copied;
}

// Removes and returns the blobs of one step from the end of `blobs`.
std::vector<StoredBlob> TakeStep(std::vector<StoredBlob>& blobs) {
  std::vector<StoredBlob> step;
  for (uint64_t bytes = 0; !blobs.empty() && bytes < kStepBytes && step.size() < kStepBlobCount;) {
    bytes += blobs.back().location.size;
    step.push_back(std::move(blobs.back()));
    blobs.pop_back();
  }
  return step;
}

}  // namespace

Compactor::Compactor(StoreCore& core, SpaceMonitor& space, DamageHandler& damage_handler)
    : core_(core), space_(space), damage_handler_(damage_handler) {
  for (const auto& [number, usage] : core_.state.segments.GetSegments()) {
    if (!IsLogSegment(number)) cold_segment_.number = number;
  }
}

Task<> Compactor::Run() {
  for (Result<bool> has_evacuated = false;
       core_.failure.Check(has_evacuated) && !core_.failure.HasFailed();) {
    if (!*has_evacuated) {
      const Duration interval = core_.IsQuiescent() ? kIdleInterval : kBusyInterval;
      co_await core_.segments_released.Wait(core_.scheduler.GetTime() + interval);
    }
    has_evacuated = co_await RunPass();
  }
}

Task<Result<bool>> Compactor::RunPass() {
  EndLogSegmentIfSparse();
  std::optional<SegmentNumber> victim = SelectVictim();
  if (victim && !space_.HasFreeBlocks(core_.state.segments.GetSegments().at(*victim).live_bytes))
    victim.reset();
  if (victim) {
    const Result<> result = co_await Evacuate(*victim);
    if (HasErrorCode(result, ENOSPC)) {
      // The blobs that were not moved are still in place.
      cold_file_.reset();
      victim.reset();
    } else {
      CO_RETURN_IF_ERROR(result);
    }
  }
  CO_RETURN_IF_ERROR(co_await DeleteEmptySegments());
  co_return victim.has_value();
}

uint64_t Compactor::CountDamagedSegments() const {
  const auto& segments = core_.state.segments.GetSegments();
  return std::ranges::count_if(core_.damaged_segments, [&](SegmentNumber number) {
    const auto segment = segments.find(number);
    return segment != segments.end() && segment->second.live_bytes > 0;
  });
}

bool Compactor::IsNeededForReplay(SegmentNumber number) const {
  return IsLogSegment(number) && number >= core_.checkpoint_segment;
}

bool Compactor::IsSparse(const SegmentUsage& usage, uint64_t max_live_percent) const {
  // The minimum exceeds the padding that an evacuation writes, so that each one makes progress.
  const uint64_t min_garbage_bytes = std::max(core_.superblock.segment_bytes / 64, 3 * kBlockBytes);
  return usage.size >= usage.live_bytes + min_garbage_bytes &&
         usage.live_bytes * 100 <= usage.size * max_live_percent;
}

std::optional<SegmentNumber> Compactor::SelectVictim() {
  uint64_t max_live_percent = core_.IsQuiescent() ? kIdleLivePercent : kBusyLivePercent;
  if (space_.IsTight()) max_live_percent = kTightLivePercent;
  std::optional<SegmentNumber> victim;
  for (const auto& [number, usage] : core_.state.segments.GetSegments()) {
    if (usage.live_bytes == 0 || IsNeededForReplay(number)) continue;
    if (core_.damaged_segments.contains(number)) return number;
    if (!IsSparse(usage, max_live_percent)) continue;
    victim = number;
    max_live_percent = usage.live_bytes * 100 / usage.size;
  }
  return victim;
}

void Compactor::EndLogSegmentIfSparse() {
  const auto& segments = core_.state.segments.GetSegments();
  const auto current = segments.find(core_.log.GetCurrentSegment());
  // Without free blocks, the rest of the segment is needed for the log.
  if (current == segments.end() || !space_.HasFreeBlocks()) return;
  if (core_.damaged_segments.contains(current->first) ||
      (core_.IsQuiescent() && IsSparse(current->second, kIdleLivePercent))) {
    core_.log.EndSegment();
  }
}

Task<Result<>> Compactor::DeleteEmptySegments() {
  std::vector<SegmentExtent> extents;
  for (const auto& [number, usage] : core_.state.segments.GetSegments()) {
    if (usage.live_bytes == 0 && !IsNeededForReplay(number)) extents.push_back({number, usage.size});
    if (extents.size() == kStepDeletionCount) break;
  }
  if (extents.empty()) co_return {};
  for (const auto& [number, size] : extents) {
    CloseColdSegment(number);
    core_.Mutate({.type = RecordType::kDropSegment, .value = AsBytes(number)});
    core_.damaged_segments.erase(number);
  }
  co_await core_.log.WaitUntilDurable(core_.log.GetPosition());
  TaskScope pause;
  pause.Spawn(space_.PauseLogWhenRunningOut());
  for (const auto& [number, size] : extents) CO_RETURN_IF_ERROR(co_await space_.ReleaseSegment(number, size));
  co_return {};
}

Task<Result<>> Compactor::Evacuate(SegmentNumber number) {
  CountBranch("store evacuates a segment");
  CloseColdSegment(number);
  const auto reader = std::make_shared<SegmentReader>(core_.volume, core_.superblock, number);
  const auto& segments = core_.state.segments.GetSegments();
  CO_RETURN_IF_ERROR(co_await EvacuateByRecords(reader));
  if (segments.at(number).live_bytes != 0) CO_RETURN_IF_ERROR(co_await EvacuateByBlobTable(reader));
  if (segments.at(number).live_bytes == 0) co_return {};
  co_return MakeError(EUCLEAN, "the usage of segment {} contradicts the blob table", number);
}

Task<Result<>> Compactor::EvacuateByRecords(std::shared_ptr<SegmentReader> reader) {
  TaskScope pause;
  pause.Spawn(space_.PauseLogWhenRunningOut());
  const auto& segments = core_.state.segments.GetSegments();
  const uint64_t end = segments.at(reader->GetNumber()).size;
  for (uint64_t offset = 0; offset < end && segments.at(reader->GetNumber()).live_bytes != 0;) {
    co_await core_.bulk_io.LoadBatches(WorkQueue::kBackground, reader, offset,
                                       std::min(end, offset + reader->GetWindowBytes()));
    auto list = [reader, offset, end] { return reader->ListBlobs(offset, end); };
    Result<SegmentReader::BlobPage> page =
        co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(list));
    if (!page) break;  // EvacuateByBlobTable does without the records, and meets any other error again.
    CO_RETURN_IF_ERROR(co_await MoveLiveBlobs(reader, std::move(page->blobs)));
    offset = page->next_offset;
  }
  co_return {};
}

Task<Result<>> Compactor::EvacuateByBlobTable(std::shared_ptr<SegmentReader> reader) {
  CountBranch("store evacuates a damaged segment");
  for (KeyRange range;;) {
    std::vector<Row> rows = co_await core_.tables.Scan(kBlobTable, range, kStepBlobCount);
    if (rows.empty()) co_return {};
    range.begin = GetSuccessorKey(rows.back().key);
    std::vector<StoredBlob> blobs;
    for (Row& row : rows) {
      const auto location = FromBytes<BlobLocation>(row.value);
      if (location.segment == reader->GetNumber()) blobs.push_back({std::move(row.key), location});
    }
    CO_RETURN_IF_ERROR(co_await MoveLiveBlobs(reader, std::move(blobs)));
    co_await core_.scheduler.Yield();
  }
}

Task<Result<>> Compactor::MoveLiveBlobs(std::shared_ptr<SegmentReader> reader,
                                        std::vector<StoredBlob> candidates) {
  std::vector<RowPins> pins;
  std::vector<StoredBlob> blobs;
  for (size_t begin = 0; begin < candidates.size(); begin += kStepBlobCount) {
    const auto step =
        std::span(candidates).subspan(begin, std::min(kStepBlobCount, candidates.size() - begin));
    std::vector<RowKey> rows;
    for (const StoredBlob& blob : step) rows.push_back({Table::kBlobs, blob.key});
    pins.push_back(co_await core_.tables.PinRows(std::move(rows)));
    for (StoredBlob& blob : step) {
      if (IsLive(blob)) blobs.push_back(std::move(blob));
    }
    co_await core_.scheduler.YieldIfStepOver();
  }
  std::ranges::sort(blobs, std::greater(), [](const StoredBlob& blob) { return blob.location.offset; });
  while (!blobs.empty()) {
    if (!cold_file_) CO_RETURN_IF_ERROR(co_await OpenColdSegment());
    const std::vector<StoredBlob> step = TakeStep(blobs);
    auto copy = [reader, step, file = cold_file_, target = cold_segment_,
                 store_id = core_.superblock.store_id] {
      return CopyBlobs(*reader, step, *file, target, store_id);
    };
    CO_ASSIGN_OR_RETURN(const CopiedBlobs copied, co_await core_.bulk_io.RunTransfer(
                                                      WorkQueue::kBackground, kStepBytes, std::move(copy)));
    cold_segment_.size += copied.batch_size;
    core_.Mutate({.type = RecordType::kExtendSegment, .value = AsBytes(cold_segment_)});
    for (size_t index = 0; index < step.size(); ++index) {
      const StoredBlob& blob = step[index];
      if (copied.locations[index].size == 0) {
        const Result<BlobBytes> restored = co_await damage_handler_.RestoreOrEraseBlob(blob);
        if (IsLive(blob)) co_return restored ? MakeError(ENOSPC) : tl::unexpected(restored.error());
      } else if (IsLive(blob)) {
        core_.ChangeBlob(blob.key, {.current = copied.locations[index], .previous = blob.location});
      }
    }
    if (cold_segment_.size >= core_.superblock.segment_bytes) cold_file_.reset();
  }
  co_return {};
}

Task<Result<>> Compactor::OpenColdSegment() {
  cold_segment_ = {.number = cold_segment_.number + kSegmentNumberStep};
  auto open = [&volume = core_.volume, number = cold_segment_.number] {
    return volume.OpenSegment(number, 0);
  };
  CO_ASSIGN_OR_RETURN(cold_file_, co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(open)));
  co_return {};
}

void Compactor::CloseColdSegment(SegmentNumber number) {
  if (number == cold_segment_.number) cold_file_.reset();
}

}  // namespace mendfs
