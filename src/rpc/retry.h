// The pacing and the bound of a retry loop.
#pragma once

#include "base/scheduler.h"
#include "base/task.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// A loop ends at its own timeout, or once the loops of its call have together failed for
// Timing::operation_timeout.
class Retry {
 public:
  explicit Retry(ClusterClient& cluster) : Retry(cluster, cluster.timing.operation_timeout) {}
  Retry(ClusterClient& cluster, Duration timeout)
      : cluster_(cluster), timeout_(timeout), attempt_start_(cluster.scheduler.GetTime()) {}
  Retry(const Retry&) = delete;
  Retry& operator=(const Retry&) = delete;
  ~Retry();

  // Sleeps for a random, growing interval; the first retries are immediate. Returns false at the timeout.
  Task<bool> BackOff(Duration max_delay = Duration::max());
  // Sleeps for several rounds after repeated failures, if rounds take so long that servers settle a running
  // change as abandoned. Only fewer concurrent calls end that.
  Task<> ShedLoad();

 private:
  // Returns false at the timeout.
  bool ChargeAttempt();

  ClusterClient& cluster_;
  Duration timeout_;
  Duration spent_time_{};
  Duration excused_time_{};  // Of the attempts that overlapped the wait for an outage.
  TimePoint attempt_start_;
  int retry_count_ = 0;
  TraceId call_id_ = kNoTrace;  // Of the call whose budget counts this loop.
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
    co_await retry.ShedLoad();
  } while (co_await retry.BackOff());
  co_return MakeError(EBUSY, "other clients kept preempting the operation until its timeout");
}

}  // namespace mendfs
