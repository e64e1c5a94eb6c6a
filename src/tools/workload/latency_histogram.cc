#include "tools/workload/latency_histogram.h"

#include <algorithm>
#include <cmath>

namespace mendfs::bench {
namespace {

constexpr double kBucketsPerOctave = 70;  // 2^(1/70) < 1.01
constexpr double kNanosecondsPerMillisecond = 1e6;

}  // namespace

void LatencyHistogram::Record(std::chrono::nanoseconds latency) {
  ++count_by_bucket[std::ceil(std::log2(std::max<int64_t>(latency.count(), 1)) * kBucketsPerOctave)];
  ++total_count;
  max_nanoseconds = std::max(max_nanoseconds, latency.count());
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  for (const auto& [bucket, count] : other.count_by_bucket) count_by_bucket[bucket] += count;
  total_count += other.total_count;
  max_nanoseconds = std::max(max_nanoseconds, other.max_nanoseconds);
}

double LatencyHistogram::GetQuantileMilliseconds(double quantile) const {
  uint64_t cumulative_count = 0;
  for (const auto& [bucket, count] : count_by_bucket) {
    cumulative_count += count;
    if (cumulative_count < quantile * total_count) continue;
    return std::min<double>(std::exp2(bucket / kBucketsPerOctave), max_nanoseconds) /
           kNanosecondsPerMillisecond;
  }
  return 0;
}

std::map<uint64_t, uint64_t> LatencyHistogram::GetCountByMicroseconds() const {
  std::map<uint64_t, uint64_t> counts;
  for (const auto& [bucket, count] : count_by_bucket) {
    counts[std::ceil(std::exp2(bucket / kBucketsPerOctave) / 1e3)] += count;
  }
  return counts;
}

}  // namespace mendfs::bench
