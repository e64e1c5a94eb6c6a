// When each operation of a benchmark is due.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

namespace mendfs::bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// Latency must count from the scheduled start. Otherwise the operations that queue during a stall look fast.
// Any number of threads may share a schedule.
class Schedule {
 public:
  struct Options {
    double rate_per_second = 0;  // 0: a closed loop, in which an operation is due when a thread is free.
    double duration_seconds = 0;
    uint64_t max_count = UINT64_MAX;
    double phase = 0;  // Delays an open loop by this fraction of its interval.
  };

  Schedule(Options options, Clock::time_point start_time) : options_(options), start_time_(start_time) {}

  // Returns the scheduled start of the next operation, or nothing at the end.
  std::optional<Clock::time_point> TakeNextStart();
  // An open loop works off its backlog, so that a stall near the end is measured, but only until this time.
  Seconds GetStartLimit() const { return Seconds(options_.duration_seconds) * (IsOpenLoop() ? 2 : 1); }
  // The operations of an open loop that were due and were never taken.
  uint64_t CountUnstarted() const;
  bool IsWithinDuration() const;
  bool IsOpenLoop() const { return options_.rate_per_second > 0; }

 private:
  uint64_t GetTotalCount() const;

  const Options options_;
  const Clock::time_point start_time_;
  std::atomic<uint64_t> taken_count_ = 0;
};

// Converts a start time that several machines have agreed on.
Clock::time_point ConvertUnixSeconds(double unix_seconds);

}  // namespace mendfs::bench
