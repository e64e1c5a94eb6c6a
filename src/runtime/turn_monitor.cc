#include "runtime/turn_monitor.h"

#include <algorithm>
#include <ctime>

#include "base/logger.h"

namespace mendfs {
namespace {

// The logged processor time of a turn exceeds the true one by at most this.
constexpr Duration kMaxSampleAge = 2ms;
constexpr Duration kPeriod = 1min;
// Within this time of a logged turn, only one of twice its duration is logged.
constexpr Duration kLogInterval = 1s;

Duration ReadThreadProcessorTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

void TurnMonitor::BeginTurn(TimePoint now) {
  if (now < sample_time_ + kMaxSampleAge) return;
  sample_time_ = now;
  processor_time_sample_ = ReadThreadProcessorTime();
}

void TurnMonitor::EndTurn(const TurnTimes& times) {
  const Duration duration = times.end - times.input_start;
  if (times.end >= period_end_) {
    longest_turns_ = {longest_turns_[1], Duration::zero()};
    period_end_ = times.end + kPeriod;
  }
  longest_turns_[1] = std::max(longest_turns_[1], duration);
  if (duration < long_turn_duration_) return;
  ++long_turn_count_;
  if (times.end < next_log_time_ && duration < 2 * logged_duration_) return;
  next_log_time_ = times.end + kLogInterval;
  logged_duration_ = duration;
  LogLongTurn(times);
}

void TurnMonitor::LogLongTurn(const TurnTimes& times) const {
  GetLogger().info(
      "long turn: the event loop took {} ms, with {} ms of processor time; input {} ms, foreground tasks "
      "{} ms, background tasks {} ms, output {} ms",
      (times.end - times.input_start) / 1ms, (ReadThreadProcessorTime() - processor_time_sample_) / 1ms,
      (times.foreground_start - times.input_start) / 1ms,
      (times.background_start - times.foreground_start) / 1ms,
      (times.output_start - times.background_start) / 1ms, (times.end - times.output_start) / 1ms);
}

TurnStatistics TurnMonitor::GetStatistics() const {
  return {.longest_turn = std::ranges::max(longest_turns_), .long_turn_count = long_turn_count_};
}

}  // namespace mendfs
