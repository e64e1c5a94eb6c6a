// The state that all tasks of one call share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/scheduler.h"

namespace mendfs {

class CallContext;
class CallTrace;

// Tasks carry an id and not a pointer, because a task that a call has spawned may outlive the call.
class CallTable {
 public:
  explicit CallTable(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns null if the call has ended, or for kNoTrace.
  CallContext* FindCall(TraceId id) const {
    if (id == kNoTrace) return nullptr;
    const auto found = calls_.find(id);
    return found == calls_.end() ? nullptr : found->second;
  }
  size_t GetCount() const { return calls_.size(); }
  // Returns the call of the running task.
  CallContext* FindCurrentCall() const { return FindCall(scheduler_.GetTraceId()); }

  // The client is shutting down, so no call waits for Timing::outage_timeout.
  bool is_stopping = false;
  // When a client with an outage timeout last waited for the quorum of any set.
  TimePoint outage_time = TimePoint::min();

 private:
  friend class CallContext;

  Scheduler& scheduler_;
  absl::flat_hash_map<TraceId, CallContext*> calls_;
  TraceId last_id_ = kNoTrace;
};

// The time that the retry loops of a call have spent on failed attempts. See rpc/retry.h.
struct RetryBudget {
  Duration spent_time{};
  int loop_count = 0;                        // The running loops that have had a failed attempt.
  TimePoint charge_time = TimePoint::min();  // The end of the latest failed attempt.
};

// One call. The running task, and the tasks that it spawns, belong to it from its construction.
class CallContext {
 public:
  explicit CallContext(CallTable& table) : table_(table), id_(++table.last_id_) {
    table_.calls_.emplace(id_, this);
    table_.scheduler_.SetTraceId(id_);
  }
  CallContext(const CallContext&) = delete;
  CallContext& operator=(const CallContext&) = delete;
  ~CallContext() { table_.calls_.erase(id_); }

  bool PollInterrupt() { return was_interrupted = was_interrupted || (is_interrupted && is_interrupted()); }

  // Optional. Polled only while the call waits for a quorum, and ends that wait.
  std::function<bool()> is_interrupted;
  bool was_interrupted = false;
  // The call has reached Timing::outage_timeout, so its remaining steps do not wait for that again.
  bool is_refused = false;
  // The caller cannot retry within one turn of the event loop, so its first refusal needs no delay.
  bool skips_refusal_delay = false;
  // For which the call has waited before its start. It counts towards that timeout as far as the outage
  // lasted.
  Duration queue_duration{};
  CallTrace* trace = nullptr;  // Null unless the call is traced.
  RetryBudget retry_budget;

 private:
  CallTable& table_;
  const TraceId id_;
};

}  // namespace mendfs
