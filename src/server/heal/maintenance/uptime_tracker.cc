#include "server/heal/maintenance/uptime_tracker.h"

namespace mendfs {
namespace {

constexpr size_t kMaxUptimeIntervalCount = 16;
// A logical clock that gains less than this part of a sample interval has only followed a faster host.
constexpr int kClockDriftDivisor = 20;

}  // namespace

void UptimeTracker::RecordSample() {
  const TimePoint now = context_.scheduler.GetTime();
  const std::optional<TimePoint> previous_time = std::exchange(sample_time_, std::nullopt);
  if (!context_.replica.identity.IsVoting() || !context_.quorum_clock.IsRunning(now)) return;
  sample_time_ = now;
  const Clock clock =
      std::max(context_.replica.identity.GetClock().Tick(), context_.GetCluster().clock.Tick());
  const WallTime time = context_.scheduler.GetWallTime();
  const Duration sample_interval = context_.replica.timing.lease_duration;
  if (previous_time && now - *previous_time <= 2 * sample_interval) {
    UptimeInterval& interval = intervals_.back();
    const Clock expected_clock = interval.end_clock + (now - *previous_time).count();
    const bool has_jumped = clock > expected_clock + (sample_interval / kClockDriftDivisor).count();
    interval.end_clock = has_jumped ? expected_clock : clock;
    interval.end_time = time;
    if (!has_jumped) return;
  }
  if (intervals_.size() == kMaxUptimeIntervalCount) intervals_.erase(intervals_.begin());
  intervals_.push_back({clock, time, clock, time});
}

void UptimeTracker::AddIntervalsTo(KeeperState& state) const {
  for (const UptimeInterval& interval : intervals_) state.AddUptime(interval);
}

}  // namespace mendfs
