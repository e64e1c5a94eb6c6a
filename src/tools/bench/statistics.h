// The measurements of one benchmark thread, and their combination into the result.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/scheduler.h"
#include "tools/bench/publish_benchmark.h"
#include "tools/workload/latency_histogram.h"

namespace mendfs::bench {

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
