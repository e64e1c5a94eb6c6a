#include "protocol/keeper_state.h"

#include <algorithm>

#include "base/saturating.h"
#include "base/tagged_codec.h"

namespace mendfs {

template <>
inline constexpr auto kFields<KeeperState> = std::tuple{
    Field{1, &KeeperState::begin_clock},       Field{2, &KeeperState::end_clock},
    Field{3, &KeeperState::end_time},          Field{4, &KeeperState::gaps},
    Field{5, &KeeperState::space_purge_clock},
};

namespace {

constexpr size_t kMaxClockGapCount = 128;

uint64_t AddClockDurations(uint64_t first, uint64_t second) {
  return std::min(std::min(first, kMaxClock) + std::min(second, kMaxClock), kMaxClock);
}

uint64_t ConvertWallTimeToUnsigned(WallTime time) { return std::clamp<WallTime>(time, 0, kMaxClock); }

void AddToGap(const ClockGap& addend, ClockGap& total) {
  total.duration = AddClockDurations(total.duration, addend.duration);
  total.wall_surplus = AddClockDurations(total.wall_surplus, addend.wall_surplus);
  total.wall_deficit = AddClockDurations(total.wall_deficit, addend.wall_deficit);
}

// The sum of the parts of `gaps` that follow `clock`.
ClockGap SumGapsSince(const std::vector<ClockGap>& gaps, Clock clock) {
  ClockGap sum;
  for (ClockGap gap : gaps) {
    if (gap.end_clock <= clock) continue;
    gap.duration = std::min(gap.duration, gap.end_clock - clock);
    gap.wall_deficit = std::min(gap.wall_deficit, gap.duration);
    AddToGap(gap, sum);
  }
  return sum;
}

}  // namespace

void KeeperState::AddUptime(const UptimeInterval& interval) {
  if (interval.end_clock <= end_clock) return;
  if (end_clock == 0) {
    begin_clock = interval.begin_clock;
  } else if (interval.begin_clock > end_clock) {
    const uint64_t duration = interval.begin_clock - end_clock;
    const uint64_t wall_duration = SubtractSaturating(ConvertWallTimeToUnsigned(interval.begin_time),
                                                      ConvertWallTimeToUnsigned(end_time));
    // Otherwise one of the two wall clocks is wrong, and any time may have passed.
    const bool is_measured = interval.begin_time >= end_time;
    gaps.push_back({interval.begin_clock, duration,
                    is_measured ? SubtractSaturating(wall_duration, duration) : kMaxClock,
                    SubtractSaturating(duration, wall_duration)});
  }
  end_clock = interval.end_clock;
  end_time = interval.end_time;
  if (gaps.size() <= kMaxClockGapCount) return;
  const auto shortest = std::ranges::min_element(gaps.begin(), gaps.end() - 1, {}, &ClockGap::duration);
  AddToGap(*shortest, *(shortest + 1));
  gaps.erase(shortest);
}

Duration KeeperState::GetUptimeSince(Clock clock) const {
  return Duration(
      SubtractSaturating(SubtractSaturating(end_clock, clock), SumGapsSince(gaps, clock).duration));
}

WallTime KeeperState::CorrectWallTime(Clock clock, WallTime time, Duration tolerance) const {
  if (clock < begin_clock || clock > end_clock) return time;
  const ClockGap sum = SumGapsSince(gaps, clock);
  const uint64_t estimate = SubtractSaturating(ConvertWallTimeToUnsigned(end_time), end_clock - clock);
  const auto min_time = static_cast<WallTime>(SubtractSaturating(estimate, sum.wall_surplus));
  const auto max_time = static_cast<WallTime>(AddClockDurations(estimate, sum.wall_deficit));
  const bool is_possible = time >= min_time - tolerance.count() && time <= max_time + tolerance.count();
  if (is_possible) return time;
  return sum.wall_surplus == kMaxClock
             ? max_time
             : static_cast<WallTime>(SubtractSaturating(max_time, sum.wall_surplus));
}

std::string EncodeKeeperState(const KeeperState& state) {
  std::string bytes;
  AppendTagged(state, bytes);
  return bytes;
}

Result<KeeperState> DecodeKeeperState(std::string_view bytes) {
  ASSIGN_OR_RETURN(KeeperState state, DecodeTagged<KeeperState>(bytes));
  if (state.end_clock > kMaxClock)
    return MakeError(EBADMSG, "end_clock of the keeper state exceeds its limit");
  return state;
}

}  // namespace mendfs
