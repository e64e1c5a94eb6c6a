#include "server/storage/log_reserve.h"

#include <algorithm>
#include <vector>

#include "base/saturating.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// The target is a share of the log, within these bounds, so that a small store takes little space.
constexpr uint64_t kTargetDivisor = 4;
// The lower bound is this many segments, within the next two values. A batch takes at least one block.
constexpr uint64_t kMinTargetSegmentCount = 2;
constexpr uint64_t kSmallDiskTargetBytes = uint64_t{4} << 20U;
constexpr uint64_t kLargeDiskTargetBytes = uint64_t{32} << 20U;
constexpr uint64_t kMaxTargetSegmentCount = 8;
// The least allocation of a later segment, in margins.
constexpr uint64_t kMinMarginCount = 4;

}  // namespace

uint64_t LogReserve::GetTargetBytes() const {
  const uint64_t segment_bytes = core_.superblock.segment_bytes;
  const uint64_t min_bytes =
      std::clamp(kMinTargetSegmentCount * segment_bytes, kSmallDiskTargetBytes, kLargeDiskTargetBytes);
  return std::min(std::max(core_.state.segments.GetTotalBytes() / kTargetDivisor, min_bytes),
                  kMaxTargetSegmentCount * segment_bytes);
}

uint64_t LogReserve::GetAllocatedBytes(SegmentNumber number) const {
  const auto entry = allocated_bytes_.find(number);
  return entry == allocated_bytes_.end() ? 0 : std::min(entry->second, core_.superblock.segment_bytes);
}

uint64_t LogReserve::GetWrittenBytes(SegmentNumber number) const {
  if (number != core_.log.GetCurrentSegment()) return 0;
  const auto& segments = core_.state.segments.GetSegments();
  const auto entry = segments.find(number);
  return (entry == segments.end() ? 0 : entry->second.size) + core_.log.GetOpenBytes();
}

uint64_t LogReserve::GetUnwrittenBytes(SegmentNumber number) const {
  return SubtractSaturating(GetAllocatedBytes(number), GetWrittenBytes(number));
}

SegmentNumber LogReserve::FindLastSegment() const {
  SegmentNumber number = core_.log.GetCurrentSegment();
  while (GetAllocatedBytes(number + kSegmentNumberStep) > GetMarginBytes()) number += kSegmentNumberStep;
  return number;
}

uint64_t LogReserve::GetBytes() const {
  uint64_t byte_count = 0;
  for (auto entry = allocated_bytes_.lower_bound(core_.log.GetCurrentSegment());
       entry != allocated_bytes_.end(); ++entry)
    byte_count += GetUnwrittenBytes(entry->first);
  return byte_count;
}

uint64_t LogReserve::GetMaxBatchBytes() const {
  return GetBytes() - GetUnwrittenBytes(core_.log.GetCurrentSegment() + kSegmentNumberStep);
}

uint64_t LogReserve::GetSpendableBytes() const {
  uint64_t byte_count = 0;
  const SegmentNumber last_number = FindLastSegment();
  for (SegmentNumber number = core_.log.GetCurrentSegment(); number < last_number;
       number += kSegmentNumberStep)
    byte_count += SubtractSaturating(GetUnwrittenBytes(number), GetMarginBytes());
  return byte_count;
}

LogSpace LogReserve::GetLevel() const {
  const uint64_t spendable_bytes = SubtractSaturating(GetSpendableBytes(), GetMarginBytes());
  if (spendable_bytes == 0) return LogSpace::kExhausted;
  if (spendable_bytes < GetTargetBytes() / 16) return LogSpace::kCritical;
  if (spendable_bytes < GetTargetBytes() / 4) return LogSpace::kScarce;
  return spendable_bytes < GetTargetBytes() / 2 ? LogSpace::kLow : LogSpace::kAmple;
}

bool LogReserve::HasSpace(uint64_t byte_count) const {
  byte_count += GetMarginBytes();
  return GetUnwrittenBytes(core_.log.GetCurrentSegment()) >= byte_count &&
         GetSpendableBytes() >= byte_count + GetTargetBytes() / 2;
}

void LogReserve::EndSegmentIfUsedUp() {
  const SegmentNumber number = core_.log.GetCurrentSegment();
  if (GetUnwrittenBytes(number) > GetMarginBytes() || FindLastSegment() == number) return;
  CountBranch("log moves to its next allocated segment");
  core_.log.EndSegment();
}

bool LogReserve::IsOpenedByLog(SegmentNumber number) const {
  return number <= core_.log.GetCurrentSegment() + kSegmentNumberStep;
}

Task<Result<>> LogReserve::Allocate(SegmentNumber number, uint64_t size) {
  auto allocate = [&volume = core_.volume, number, size, may_create = size > 0 && !IsOpenedByLog(number)] {
    return volume.AllocateSegment(number, size, may_create);
  };
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count,
                      co_await core_.volume.RunJob(WorkQueue::kForeground, std::move(allocate)));
  // ReleaseSegment may have supplied the segment meanwhile.
  allocated_bytes_[number] = std::max(GetAllocatedBytes(number), byte_count);
  co_return {};
}

Task<Result<>> LogReserve::Load() {
  for (SegmentNumber number = core_.log.GetCurrentSegment(); number <= FindLastSegment() + kSegmentNumberStep;
       number += kSegmentNumberStep)
    CO_RETURN_IF_ERROR(co_await Allocate(number, 0));
  co_return {};
}

Task<Result<>> LogReserve::Refill(uint64_t spare_bytes) {
  const SegmentNumber first_number = core_.log.GetCurrentSegment();
  const SegmentNumber min_last_number = first_number + 2 * kSegmentNumberStep;
  allocated_bytes_.erase(allocated_bytes_.begin(), allocated_bytes_.lower_bound(first_number));
  uint64_t missing_bytes = GetTargetBytes();
  if (GetSpendableBytes() >= missing_bytes - missing_bytes / 4 && FindLastSegment() >= min_last_number)
    co_return {};
  const uint64_t margin_bytes = GetMarginBytes();
  bool is_last = false;
  for (SegmentNumber number = first_number; !is_last && spare_bytes >= margin_bytes;
       number += kSegmentNumberStep) {
    // The writer has overtaken this pass, and the segment may have been deleted.
    if (number < core_.log.GetCurrentSegment()) break;
    is_last = missing_bytes == 0 && number >= min_last_number;
    const uint64_t offset = GetWrittenBytes(number);
    const uint64_t end = std::max(offset + margin_bytes + missing_bytes, kMinMarginCount * margin_bytes);
    const uint64_t old_end = std::max(GetAllocatedBytes(number), offset);
    const uint64_t new_end =
        RoundUpToBlock(std::min({end, core_.superblock.segment_bytes, old_end + spare_bytes}));
    if (new_end > old_end) {
      CO_RETURN_IF_ERROR(co_await Allocate(number, new_end));
      if (GetAllocatedBytes(number) < new_end) break;
      spare_bytes = SubtractSaturating(spare_bytes, new_end - old_end);
    }
    const uint64_t spendable_bytes = SubtractSaturating(GetAllocatedBytes(number), offset + margin_bytes);
    missing_bytes = SubtractSaturating(missing_bytes, spendable_bytes);
  }
  co_return {};
}

Task<Result<>> LogReserve::Shrink(uint64_t byte_count) {
  const SegmentNumber last_kept_number =
      std::max(core_.log.GetCurrentSegment(), core_.log.GetWrittenSegment() + kSegmentNumberStep);
  std::vector<SegmentExtent> extents;
  for (SegmentNumber number = FindLastSegment(); number > last_kept_number && byte_count > 0;
       number -= kSegmentNumberStep) {
    const uint64_t size = GetAllocatedBytes(number);
    extents.push_back({number, RoundDownToBlock(SubtractSaturating(size, byte_count))});
    byte_count = SubtractSaturating(byte_count, size);
  }
  if (byte_count > 0) co_return {};
  CountBranch("log takes blocks from its later segments");
  for (const SegmentExtent& extent : extents) allocated_bytes_[extent.number] = extent.size;
  for (const SegmentExtent& extent : extents) {
    auto truncate = [&volume = core_.volume, extent] {
      return volume.TruncateSegment(extent.number, extent.size);
    };
    const Result<> result = co_await core_.volume.RunJob(WorkQueue::kForeground, std::move(truncate));
    if (!HasErrorCode(result, ENOENT)) CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

Task<Result<>> LogReserve::ReleaseSegment(SegmentNumber number, uint64_t size, bool keeps_blocks) {
  Volume& volume = core_.volume;
  const SegmentNumber new_number = FindLastSegment() + kSegmentNumberStep;
  const uint64_t segment_bytes = core_.superblock.segment_bytes;
  if (keeps_blocks && !IsOpenedByLog(new_number) && size > 2 * GetMarginBytes() &&
      GetBytes() < 2 * kMaxTargetSegmentCount * segment_bytes) {
    size = std::min(size, segment_bytes);
    auto recycle = [&volume, number, size, new_number] {
      return volume.RecycleSegment(number, size, new_number);
    };
    // After any failure the deletion is still right.
    if (co_await volume.RunJob(WorkQueue::kBackground, std::move(recycle))) {
      CountBranch("store recycles a segment");
      allocated_bytes_[new_number] = size;
      co_return {};
    }
  }
  CountBranch("store deletes a segment");
  co_return co_await volume.RunJob(WorkQueue::kBackground,
                                   [&volume, number] { return volume.DeleteSegment(number); });
}

}  // namespace mendfs
