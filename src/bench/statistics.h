// The measurements of one benchmark thread, and their combination into the result.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <string>

#include "base/scheduler.h"
#include "bench/publish_benchmark.h"

namespace mendfs::bench {

// Quantiles are rounded up by at most 1%. The maximum is exact.
class LatencyHistogram {
 public:
  void Record(Duration latency);
  void Merge(const LatencyHistogram& other);
  // Returns 0 if the histogram is empty. REQUIRES: 0 < quantile <= 1.
  double GetQuantileMilliseconds(double quantile) const;
  // The keys are the upper bounds of the buckets.
  std::map<uint64_t, uint64_t> GetCountByMicroseconds() const;

 private:
  absl::btree_map<int, uint64_t> count_by_bucket_;
  uint64_t total_count_ = 0;
  Duration maximum_{};
};

struct IntervalStatistics {
  void Merge(const IntervalStatistics& other);

  LatencyHistogram latencies;
  uint64_t publish_count = 0;
  uint64_t error_count = 0;
};

struct Statistics {
  void Merge(const Statistics& other);

  std::map<size_t, IntervalStatistics> intervals;
  std::map<std::string, uint64_t> error_counts_by_name;
  std::string first_error;
  Duration max_call_latency{};
  uint64_t verified_during_count = 0;
  uint64_t verified_after_count = 0;
  uint64_t verification_failure_count = 0;
};

// Fills in the counts, rates, latencies and timeline. REQUIRES: `result` has its options and elapsed time.
void SummarizeStatistics(const Statistics& statistics, PublishBenchmarkResult& result);

}  // namespace mendfs::bench
