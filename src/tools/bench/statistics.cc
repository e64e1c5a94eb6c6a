#include "tools/bench/statistics.h"

#include <algorithm>

namespace mendfs::bench {
namespace {

PublishInterval SummarizeInterval(const IntervalStatistics& interval, double start_seconds) {
  return {.start_seconds = start_seconds,
          .publish_count = interval.publish_count,
          .error_count = interval.error_count,
          .p50_ms = interval.latencies.GetQuantileMilliseconds(0.5),
          .p99_ms = interval.latencies.GetQuantileMilliseconds(0.99),
          .max_ms = interval.latencies.GetQuantileMilliseconds(1)};
}

}  // namespace

void IntervalStatistics::Merge(const IntervalStatistics& other) {
  latencies.Merge(other.latencies);
  publish_count += other.publish_count;
  error_count += other.error_count;
}

void Statistics::Merge(const Statistics& other) {
  for (const auto& [index, interval] : other.intervals) intervals[index].Merge(interval);
  for (const auto& [name, count] : other.error_counts_by_name) error_counts_by_name[name] += count;
  if (first_error.empty()) first_error = other.first_error;
  max_call_latency = std::max(max_call_latency, other.max_call_latency);
  verified_during_count += other.verified_during_count;
  verified_after_count += other.verified_after_count;
  verification_failure_count += other.verification_failure_count;
}

void SummarizeStatistics(const Statistics& statistics, PublishBenchmarkResult& result) {
  const double interval_seconds = result.options.interval_seconds;
  IntervalStatistics total;
  for (const auto& [index, interval] : statistics.intervals) {
    // A stall appears as intervals with no publish.
    while (result.timeline.size() < index) {
      result.timeline.push_back({.start_seconds = result.timeline.size() * interval_seconds});
    }
    result.timeline.push_back(SummarizeInterval(interval, index * interval_seconds));
    if (result.options.reports_histograms) {
      result.timeline.back().count_by_microseconds = interval.latencies.GetCountByMicroseconds();
    }
    total.Merge(interval);
  }
  const PublishInterval summary = SummarizeInterval(total, 0);
  result.publish_count = summary.publish_count;
  result.publishes_per_second = summary.publish_count / result.elapsed_seconds;
  result.megabytes_per_second = result.publishes_per_second * result.options.frame_bytes / 1e6;
  result.p50_ms = summary.p50_ms;
  result.p99_ms = summary.p99_ms;
  result.max_ms = summary.max_ms;
  result.max_call_ms = std::chrono::duration<double, std::milli>(statistics.max_call_latency).count();
  result.error_count = summary.error_count;
  result.error_counts_by_name = statistics.error_counts_by_name;
  result.first_error = statistics.first_error;
  result.verified_during_count = statistics.verified_during_count;
  result.verified_after_count = statistics.verified_after_count;
  result.verification_failure_count = statistics.verification_failure_count;
}

}  // namespace mendfs::bench
