#include "rpc/call_tracer.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/logger.h"

namespace mendfs {
namespace {

// Bounds the memory of a trace and the length of its log line.
constexpr size_t kMaxSpanCount = 24;

double ConvertToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace

CallTrace* CallTracer::FindTrace(TraceId id) const {
  const CallContext* call = calls.FindCall(id);
  return call == nullptr ? nullptr : call->trace;
}

void CallTracer::CountRequest() {
  const CallTrace* trace = FindTrace(scheduler_.GetTraceId());
  ++(trace != nullptr ? trace->counters_ : background_counters_).request_count;
}

CallTrace::CallTrace(CallTracer& tracer, std::string_view operation, uint64_t file_id, std::string_view name)
    : CallContext(tracer.calls),
      tracer_(tracer),
      counters_(tracer.counters_by_operation_[operation]),
      start_time_(tracer.scheduler_.GetTime()),
      operation_(operation),
      file_id_(file_id),
      name_(name.begin(), name.end()) {
  trace = this;
}

CallTrace::~CallTrace() {
  const TimePoint now = tracer_.scheduler_.GetTime();
  const Duration latency = now - start_time_ - excluded_time_;
  ++counters_.call_count;
  counters_.latency.Record(latency);
  if (latency <= tracer_.slow_call_latency_) return;
  ++counters_.slow_call_count;
  if (now < tracer_.next_log_time_) {
    ++tracer_.unlogged_count_;
    return;
  }
  tracer_.next_log_time_ = now + tracer_.log_interval_;
  LogSlowCall(latency);
}

// A full trace keeps the longest spans.
void CallTrace::AddSpan(const Span& span) {
  spans_.push_back(span);
  if (spans_.size() <= kMaxSpanCount) return;
  spans_.erase(std::ranges::min_element(spans_, {},
                                        [](const Span& other) { return other.end_time - other.start_time; }));
  ++omitted_span_count_;
}

void CallTrace::LogSlowCall(Duration latency) {
  std::string line = fmt::format("slow call: {}", operation_);
  if (file_id_ != 0) line += fmt::format(" of file {:#x}", file_id_);
  // Any user chooses the name, so its control characters and invalid UTF-8 are escaped.
  if (!name_.empty()) line += fmt::format(", name {:?},", std::string_view(name_.data(), name_.size()));
  line += fmt::format(" took {:.1f} ms", ConvertToMilliseconds(latency));
  std::ranges::sort(spans_, {}, &Span::start_time);
  for (const Span& span : spans_) {
    line += fmt::format("; at {:.1f} {}", ConvertToMilliseconds(span.start_time - start_time_), span.name);
    if (span.set_index != TraceSpan::kNoSet) line += fmt::format(" (set {})", span.set_index);
    line += fmt::format(" {:.1f} ms", ConvertToMilliseconds(span.end_time - span.start_time));
  }
  if (omitted_span_count_ > 0) line += fmt::format("; {} shorter steps omitted", omitted_span_count_);
  if (const uint64_t count = std::exchange(tracer_.unlogged_count_, 0); count > 0)
    line += fmt::format("; {} earlier slow calls not logged", count);
  GetLogger().warn("{}", line);
}

TraceSpan::TraceSpan(CallTracer& tracer, std::string_view name, size_t set_index)
    : tracer_(tracer), trace_id_(tracer.scheduler_.GetTraceId()), span_{name, set_index} {
  if (tracer_.FindTrace(trace_id_) != nullptr) span_.start_time = tracer_.scheduler_.GetTime();
}

TraceSpan::TraceSpan(CallTracer& tracer, std::string_view name, ExcludedWait) : TraceSpan(tracer, name) {
  if (CallTrace* trace = tracer_.FindTrace(trace_id_))
    is_excluded_ = !std::exchange(trace->is_excluding_, true);
}

TraceSpan::~TraceSpan() {
  CallTrace* trace = tracer_.FindTrace(trace_id_);
  if (trace == nullptr || (trace->is_excluding_ && !is_excluded_)) return;
  span_.end_time = tracer_.scheduler_.GetTime();
  if (is_excluded_) {
    trace->is_excluding_ = false;
    trace->excluded_time_ += span_.end_time - span_.start_time;
  }
  trace->AddSpan(span_);
}

}  // namespace mendfs
