// Counters for each operation of a client, and the trace of a slow call. See journal/client-counters.md.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <string_view>

#include "base/scheduler.h"
#include "cluster/timing.h"
#include "protocol/latency_histogram.h"
#include "rpc/call_context.h"

namespace mendfs {

struct OperationCounters {
  uint64_t call_count = 0;
  uint64_t error_count = 0;
  uint64_t slow_call_count = 0;
  uint64_t request_count = 0;  // One for each server that a request is sent to. Excludes pings.
  LatencyHistogram latency;
};

class CallTracer {
 public:
  // Counts the requests that belong to no running call, such as those that settle a finished one.
  static constexpr std::string_view kBackgroundName = "background";

  CallTracer(Scheduler& scheduler, const Timing& timing)
      : calls(scheduler),
        scheduler_(scheduler),
        slow_call_latency_(timing.slow_call_latency),
        log_interval_(timing.slow_call_log_interval) {}

  // Replaces Timing::slow_call_latency, and logs every slow call.
  void SetSlowCallThreshold(Duration threshold) {
    slow_call_latency_ = threshold;
    log_interval_ = {};
  }

  // Attributes a request to the call of the running task.
  void CountRequest();
  const auto& GetCountersByOperation() const { return counters_by_operation_; }

  CallTable calls;

 private:
  friend class CallTrace;
  friend class TraceSpan;

  CallTrace* FindTrace(TraceId id) const;

  Scheduler& scheduler_;
  Duration slow_call_latency_;
  Duration log_interval_;
  absl::node_hash_map<std::string_view, OperationCounters> counters_by_operation_;
  OperationCounters& background_counters_ = counters_by_operation_[kBackgroundName];
  TimePoint next_log_time_ = TimePoint::min();
  uint64_t unlogged_count_ = 0;
};

// A call that is counted, and logged if it is slow.
class CallTrace : public CallContext {
 public:
  // `operation` must outlive `tracer`. `name`, which may be empty, is copied.
  CallTrace(CallTracer& tracer, std::string_view operation, uint64_t file_id, std::string_view name);
  CallTrace(const CallTrace&) = delete;
  CallTrace& operator=(const CallTrace&) = delete;
  // Counts the call, and logs it if it was slow.
  ~CallTrace();

  void MarkFailed() { ++counters_.error_count; }

 private:
  friend class CallTracer;
  friend class TraceSpan;

  struct Span {
    std::string_view name;
    size_t set_index = 0;
    TimePoint start_time;
    TimePoint end_time;
  };

  void AddSpan(const Span& span);
  void LogSlowCall(Duration latency);

  CallTracer& tracer_;
  OperationCounters& counters_;
  const TimePoint start_time_;
  const std::string_view operation_;
  const uint64_t file_id_;
  const absl::InlinedVector<char, 80> name_;
  absl::InlinedVector<Span, 4> spans_;
  uint64_t omitted_span_count_ = 0;
  Duration excluded_time_{};
  bool is_excluding_ = false;
};

// Appends its lifetime to the trace of the running task, if there is one.
class TraceSpan {
 public:
  static constexpr size_t kNoSet = SIZE_MAX;
  // A wait that the caller has asked for. It replaces the spans within it, and is no part of the latency.
  struct ExcludedWait {};

  // `name` must outlive the trace.
  TraceSpan(CallTracer& tracer, std::string_view name, size_t set_index = kNoSet);
  TraceSpan(CallTracer& tracer, std::string_view name, ExcludedWait);
  TraceSpan(const TraceSpan&) = delete;
  TraceSpan& operator=(const TraceSpan&) = delete;
  ~TraceSpan();

 private:
  CallTracer& tracer_;
  const TraceId trace_id_;
  CallTrace::Span span_;
  bool is_excluded_ = false;
};

}  // namespace mendfs
