// The pacing and the bound of a retry loop.
#pragma once

#include <algorithm>

#include "base/scheduler.h"
#include "base/task.h"
#include "rpc/cluster_client.h"

namespace mendfs {

class Retry {
 public:
  explicit Retry(ClusterClient& cluster) : Retry(cluster, cluster.timing.operation_timeout) {}
  Retry(ClusterClient& cluster, Duration timeout)
      : cluster_(cluster), remaining_time_(timeout), attempt_start_(cluster.scheduler.GetTime()) {}

  // Sleeps for a random, growing interval; the first retries are immediate. Returns false at the timeout.
  Task<bool> BackOff(Duration max_delay = Duration::max()) {
    const Timing& timing = cluster_.timing;
    // An attempt is charged at most one round, so that a pause of this process does not end the operation.
    const TimePoint now = cluster_.scheduler.GetTime();
    remaining_time_ -= std::min(now - std::exchange(attempt_start_, now), timing.round_timeout);
    if (remaining_time_ <= Duration::zero()) co_return false;
    const TraceSpan span(cluster_.tracer, "retry");
    if (++retry_count_ > kImmediateRetryCount) {
      const int exponent = std::min(retry_count_ - kImmediateRetryCount, kMaxExponent);
      const Duration delay =
          cluster_.scheduler.DrawDuration(timing.hedge_delay * (1 << exponent) / kBaseDelayDivisor);
      co_await cluster_.scheduler.Sleep(std::min(delay, max_delay));
    }
    co_return true;
  }

 private:
  static constexpr int kImmediateRetryCount = 2;
  static constexpr int kMaxExponent = 7;
  static constexpr int kBaseDelayDivisor = 64;  // Of the hedge delay.

  ClusterClient& cluster_;
  Duration remaining_time_;
  TimePoint attempt_start_;
  int retry_count_ = 0;
};

// For a step that precedes an operation's commit: whatever became of it, the operation was not applied.
template <typename T>
Result<T> MarkNotApplied(Result<T> result) {
  if (HasErrorCode(result, EIO)) result.error().code = EROFS;
  return result;
}

// Repeats `attempt`, a coroutine, while it fails with `retry_code`, which must mean that nothing was applied.
template <typename Attempt>
std::invoke_result_t<Attempt> RetryWhile(ClusterClient& cluster, int retry_code, Attempt attempt) {
  Retry retry(cluster);
  do {
    auto result = co_await attempt();
    if (!HasErrorCode(result, retry_code)) co_return result;
  } while (co_await retry.BackOff());
  co_return MakeError(EBUSY, "other clients kept preempting the operation until its timeout");
}

}  // namespace mendfs
