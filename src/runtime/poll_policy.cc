#include "runtime/poll_policy.h"

#include <algorithm>

namespace mendfs {
namespace {

// About one durable write.
constexpr Duration kPollDuration = 300us;
// After a longer pause, the next message is probably not near either.
constexpr Duration kMaxIdleTime = 4 * kPollDuration;
// A thread that has yielded waits for its turn, while a sleeping one preempts when it wakes.
constexpr Duration kMaxYieldDuration = 1ms;
constexpr Duration kSuspensionDuration = 200ms;
constexpr int kAveragedTurnCount = 64;

}  // namespace

void PollPolicy::RecordTurn(TimePoint start_time, TimePoint end_time) {
  const Duration idle_time = std::min(start_time - std::exchange(last_end_time_, end_time), kMaxIdleTime);
  average_idle_time_ += (idle_time - average_idle_time_) / kAveragedTurnCount;
  average_busy_time_ += (end_time - start_time - average_busy_time_) / kAveragedTurnCount;
  // A busier loop works in batches, which share a wake-up. Polling would only make them smaller.
  const bool is_latency_bound = average_busy_time_ < std::min(2 * average_idle_time_, kPollDuration / 2);
  poll_deadline_ = idle_time < kMaxIdleTime && is_latency_bound ? end_time + kPollDuration : end_time;
}

void PollPolicy::RecordYield(TimePoint now, Duration duration) {
  if (duration > kMaxYieldDuration) suspension_end_ = now + kSuspensionDuration;
}

}  // namespace mendfs
