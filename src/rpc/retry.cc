#include "rpc/retry.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

constexpr int kImmediateRetryCount = 2;
constexpr int kMaxExponent = 7;
constexpr int kMaxOverloadExponent = 5;
constexpr Duration kOverloadPollInterval = 400ms;

// Whether an outage that began after `min_time` may end the current call now. An earlier one has not
// affected the call's attempt, and must not turn the pauses off.
bool MayBeRefused(ClusterClient& cluster, TimePoint min_time) {
  const TimePoint now = cluster.scheduler.GetTime();
  const CallContext* call = cluster.tracer.calls.FindCurrentCall();
  for (size_t index = 0; index < cluster.GetSetCount(); ++index) {
    if (cluster.FindSetInUse(index) == nullptr) continue;
    const TimePoint loss_time = cluster.GetSet(index).GetQuorumLossTime();
    if (loss_time < min_time || loss_time > now) continue;
    if (now - loss_time >= cluster.timing.quorum_timeout ||
        (call != nullptr && call->is_interrupted && call->is_interrupted()))
      return true;
  }
  return false;
}

}  // namespace

Retry::~Retry() {
  if (CallContext* call = cluster_.tracer.calls.FindCall(call_id_)) --call->retry_budget.loop_count;
}

bool Retry::ChargeAttempt() {
  const Timing& timing = cluster_.timing;
  const TimePoint now = cluster_.scheduler.GetTime();
  const TimePoint start_time = std::exchange(attempt_start_, now);
  // Each of several outages would otherwise cost a round.
  if (cluster_.tracer.calls.outage_time > start_time && excused_time_ < timing.outage_timeout) {
    excused_time_ += std::min(now - start_time, timing.round_timeout);
    return true;
  }
  // An attempt is charged at most one round, so that neither a pause of this process, nor a queue, nor the
  // wait for a quorum ends the operation.
  spent_time_ += std::min(now - start_time, timing.round_timeout);
  // The last attempt is charged to the call too, whose next loop would otherwise take this one for a success.
  const bool has_timed_out = spent_time_ >= timeout_;
  CallContext* call = cluster_.tracer.calls.FindCurrentCall();
  if (call == nullptr) return !has_timed_out;
  RetryBudget& budget = call->retry_budget;
  // The earlier failures belong to a step that has succeeded, so a long call that makes progress never fails.
  if (budget.charge_time < start_time && budget.loop_count == 0 &&
      budget.spent_time < timing.operation_timeout)
    budget.spent_time = {};
  if (call_id_ == kNoTrace) {
    call_id_ = cluster_.scheduler.GetTraceId();
    ++budget.loop_count;
  }
  budget.spent_time += std::min(now - std::max(start_time, budget.charge_time), timing.round_timeout);
  budget.charge_time = now;
  if (has_timed_out) return false;
  // Each loop gets one round, in which it can still learn the outcome of an accept or withdraw an intent.
  return budget.spent_time < timing.operation_timeout || spent_time_ < timing.round_timeout;
}

Task<bool> Retry::BackOff(Duration max_delay) {
  if (!ChargeAttempt()) co_return false;
  const TraceSpan span(cluster_.tracer, "retry");
  if (++retry_count_ > kImmediateRetryCount) {
    const int exponent = std::min(retry_count_ - kImmediateRetryCount, kMaxExponent);
    const Duration delay = cluster_.scheduler.DrawDuration(cluster_.timing.GetRetryDelay(1 << exponent));
    co_await cluster_.scheduler.Sleep(std::min(delay, max_delay));
  }
  co_return true;
}

Task<> Retry::ShedLoad() {
  const Duration delay = std::min(cluster_.peak_delay.Get(), cluster_.timing.server_settle_delay);
  if (retry_count_ == 0 || delay < cluster_.timing.server_settle_delay / 2) co_return;
  CountBranch("retry deferred by an overload");
  const TraceSpan span(cluster_.tracer, "retry");
  const int exponent = std::min(retry_count_ + 2, kMaxOverloadExponent);
  Scheduler& scheduler = cluster_.scheduler;
  const TimePoint end_time = scheduler.GetTime() + scheduler.DrawDuration(delay * (1 << exponent));
  do {
    co_await scheduler.SleepUntil(std::min(end_time, scheduler.GetTime() + kOverloadPollInterval));
  } while (scheduler.GetTime() < end_time && !MayBeRefused(cluster_, attempt_start_));
}

}  // namespace mendfs
