#include "server/storage/compactor.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr Duration kBusyInterval = 200ms;
constexpr Duration kIdleInterval = 1s;
// A segment is evacuated if at most this share of it is live.
constexpr uint64_t kBusyLivePercent = 25;
constexpr uint64_t kIdleLivePercent = 70;
constexpr uint64_t kTightLivePercent = 90;
constexpr size_t kStepDeletionCount = 64;
// A segment is also evacuated if it has at most this many live bytes for each appended fragment.
constexpr uint64_t kMaxJoinedFragmentBytes = uint64_t{32} << 10U;
// By then most blobs are complete or erased, and a short peak of writes has ended.
constexpr Duration kJoinDelay = 2min;
// A peer that copies the log in order would lose track of the blobs that are joined meanwhile.
constexpr Duration kJoinPauseAfterWindow = 5s;

bool IsFragmented(const SegmentUsage& usage) {
  return usage.live_bytes < usage.appended_count * kMaxJoinedFragmentBytes;
}

}  // namespace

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
  AdvanceJoinLimit();
  std::optional<SegmentNumber> victim = SelectVictim();
  if (victim && !space_.HasFreeBlocks(core_.state.segments.GetSegments().at(*victim).live_bytes))
    victim.reset();
  if (victim) {
    const Result<> result = co_await evacuator_.Evacuate(*victim);
    if (HasErrorCode(result, ENOSPC)) {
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

void Compactor::AdvanceJoinLimit() {
  if (core_.scheduler.GetTime() < join_limit_time_) return;
  join_limit_ = std::exchange(next_join_limit_, core_.log.GetCurrentSegment());
  join_limit_time_ = core_.scheduler.GetTime() + kJoinDelay;
}

std::optional<SegmentNumber> Compactor::SelectVictim() {
  const bool is_quiescent = core_.IsQuiescent();
  const bool is_tight = space_.IsTight();
  const bool is_being_copied = core_.window_read_time > core_.scheduler.GetTime() - kJoinPauseAfterWindow;
  uint64_t max_live_percent = is_quiescent ? kIdleLivePercent : kBusyLivePercent;
  if (is_tight) max_live_percent = kTightLivePercent;
  std::optional<SegmentNumber> sparsest;
  std::optional<SegmentNumber> oldest_fragmented;
  for (const auto& [number, usage] : core_.state.segments.GetSegments()) {
    if (usage.live_bytes == 0 || IsNeededForReplay(number)) continue;
    if (core_.damaged_segments.contains(number)) return number;
    if (usage.appended_count > 0 && is_being_copied && !is_tight) continue;
    if (!oldest_fragmented && !is_tight && IsFragmented(usage) && (is_quiescent || number < join_limit_))
      oldest_fragmented = number;
    if (!IsSparse(usage, max_live_percent)) continue;
    sparsest = number;
    max_live_percent = usage.live_bytes * 100 / usage.size;
  }
  return sparsest ? sparsest : oldest_fragmented;
}

void Compactor::EndLogSegmentIfSparse() {
  const auto& segments = core_.state.segments.GetSegments();
  const auto current = segments.find(core_.log.GetCurrentSegment());
  // Without free blocks, the rest of the segment is needed for the log.
  if (current == segments.end() || !space_.HasFreeBlocks()) return;
  const uint64_t max_live_percent = IsFragmented(current->second) ? 100 : kIdleLivePercent;
  if (core_.damaged_segments.contains(current->first) ||
      (core_.IsQuiescent() && IsSparse(current->second, max_live_percent))) {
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
    evacuator_.CloseColdSegment(number);
    core_.Mutate({.type = RecordType::kDropSegment, .value = AsBytes(number)});
    core_.damaged_segments.erase(number);
  }
  co_await core_.log.WaitUntilDurable(core_.log.GetPosition());
  TaskScope pause;
  pause.Spawn(space_.PauseLogWhenRunningOut());
  for (const auto& [number, size] : extents) CO_RETURN_IF_ERROR(co_await space_.ReleaseSegment(number, size));
  co_return {};
}

}  // namespace mendfs
