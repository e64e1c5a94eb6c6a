// Measures the turns of an event loop, and logs the long ones with their phases and their processor time.
#pragma once

#include <array>

#include "base/scheduler.h"

namespace mendfs {

// When a turn and each of its later phases began, and when it ended.
struct TurnTimes {
  TimePoint input_start;
  TimePoint foreground_start;
  TimePoint background_start;
  TimePoint output_start;
  TimePoint end;
};

// All calls come from the loop's thread.
class TurnMonitor {
 public:
  // A turn is long from `long_turn_duration` on.
  explicit TurnMonitor(Duration long_turn_duration) : long_turn_duration_(long_turn_duration) {}

  void BeginTurn(TimePoint now);
  void EndTurn(const TurnTimes& times);
  TurnStatistics GetStatistics() const;

 private:
  void LogLongTurn(const TurnTimes& times) const;

  const Duration long_turn_duration_;
  // The thread's processor time at `sample_time_`. Reading it is a system call, so most turns reuse the
  // sample.
  Duration processor_time_sample_{};
  TimePoint sample_time_ = TimePoint::min();
  std::array<Duration, 2> longest_turns_{};  // Of the previous and the current period.
  TimePoint period_end_ = TimePoint::min();
  uint64_t long_turn_count_ = 0;
  Duration logged_duration_{};
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace mendfs
