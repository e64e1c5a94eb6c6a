#include "tools/monitor/chart_history.h"

#include <numeric>

namespace mendfs {
namespace {

constexpr size_t kMaxPointCount = 900;

using BucketCounts = decltype(LatencyHistogram::counts);

BucketCounts CountRequests(const HealSummary& earlier, const HealSummary& later,
                           LatencyHistogram ReplicaCounters::* histogram) {
  BucketCounts counts{};
  for (size_t server_index = 0; server_index < later.servers.size(); ++server_index) {
    const auto statuses = GetStatusPair(earlier, later, server_index);
    for (size_t index = 0; statuses && index < counts.size(); ++index) {
      const uint64_t count = (statuses->second.counters.*histogram).counts[index];
      counts[index] += count - std::min(count, (statuses->first.counters.*histogram).counts[index]);
    }
  }
  return counts;
}

// Interpolates within a bucket, as Prometheus does. Returns null without requests.
Report EstimateQuantileMilliseconds(const BucketCounts& counts, double quantile) {
  double rank = quantile * std::accumulate(counts.begin(), counts.end(), 0.0);
  for (size_t index = 0; index < counts.size() && rank > 0; ++index) {
    const auto count = static_cast<double>(counts[index]);
    if (rank <= count) {
      const double bound =
          std::chrono::duration<double, std::milli>(LatencyHistogram::GetBound(index)).count();
      return index == 0 ? bound * rank / count : bound / 2 * (1 + rank / count);
    }
    rank -= count;
  }
  return nullptr;
}

}  // namespace

void ChartHistory::AddPoint(WallTime time, const HealSummary& earlier, const HealSummary& later) {
  const BucketCounts reads = CountRequests(earlier, later, &ReplicaCounters::read_latency);
  const BucketCounts writes = CountRequests(earlier, later, &ReplicaCounters::accept_latency);
  points_.push_back({{"time_ms", time / std::micro::den},
                     {"pending_count", later.is_backlog_known ? Report(later.pending_count) : nullptr},
                     {"lagging_count", later.is_backlog_known ? Report(later.repair_count) : nullptr},
                     {"read_p99_ms", EstimateQuantileMilliseconds(reads, 0.99)},
                     {"write_p50_ms", EstimateQuantileMilliseconds(writes, 0.5)},
                     {"write_p99_ms", EstimateQuantileMilliseconds(writes, 0.99)}});
  if (points_.size() > kMaxPointCount) points_.pop_front();
}

}  // namespace mendfs
