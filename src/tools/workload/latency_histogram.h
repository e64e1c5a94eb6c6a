// Latencies in a form that threads and processes can merge.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>

namespace mendfs::bench {

// Quantiles are rounded up by at most 1%. The maximum is exact.
struct LatencyHistogram {
  void Record(std::chrono::nanoseconds latency);
  void Merge(const LatencyHistogram& other);
  // Returns 0 if the histogram is empty. REQUIRES: 0 < quantile <= 1.
  double GetQuantileMilliseconds(double quantile) const;
  // The keys are the upper bounds of the buckets.
  std::map<uint64_t, uint64_t> GetCountByMicroseconds() const;

  std::map<int, uint64_t> count_by_bucket;
  uint64_t total_count = 0;
  int64_t max_nanoseconds = 0;
};

}  // namespace mendfs::bench
