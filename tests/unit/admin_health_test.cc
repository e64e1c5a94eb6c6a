// The backlog figures and the health verdict, from constructed server statuses.
#include <gtest/gtest.h>

#include "admin/health.h"

namespace mendfs {
namespace {

constexpr uint64_t kGigabyte = 1'000'000'000;

// One set whose members vote, reach each other and store 10 GB.
std::vector<ServerReport> MakeReports(int64_t uptime_seconds, uint64_t accept_count = 0) {
  ServerStatus status{.state = ReplicaState::kVoting,
                      .uptime_nanoseconds = uptime_seconds * std::nano::den,
                      .capacity_bytes = 100 * kGigabyte,
                      .free_bytes = 50 * kGigabyte,
                      .blob_bytes = 10 * kGigabyte};
  status.counters.accept_count = accept_count;
  status.backlogs.fill({.is_reachable = true});
  return std::vector<ServerReport>(kReplicaCount, {"address", status});
}

HealSummary SummarizeSamples(std::vector<ServerReport> earlier, std::vector<ServerReport> later) {
  HealSummary summary = SummarizeReports(std::move(later), {});
  ComputeRates(SummarizeReports(std::move(earlier), {}), summary);
  return summary;
}

TEST(HealthTest, ChangesInFlightAreHealthyAndALargerBacklogIsNot) {
  for (const auto& [key_count, expected] : {std::pair(500, Health::kHealthy), {50'000, Health::kDegraded}}) {
    auto earlier = MakeReports(1);
    auto later = MakeReports(2, 1000);
    earlier[0].status->backlogs[1].key_count = later[0].status->backlogs[1].key_count = key_count;
    EXPECT_EQ(AssessHealth(SummarizeSamples(earlier, later)).health, expected);
  }
}

TEST(HealthTest, OneLargeFileShowsProgressAndRemainingTime) {
  auto earlier = MakeReports(1);
  auto later = MakeReports(2, 1000);
  for (ServerStatus* status : {&*earlier[2].status, &*later[2].status}) {
    status->audit_count = 1;
    status->audit_bytes = 10 * kGigabyte;
  }
  earlier[2].status->blob_bytes = 0;
  later[2].status->blob_bytes = later[2].status->counters.healed_bytes = 2 * kGigabyte;
  const HealSummary summary = SummarizeSamples(earlier, later);
  EXPECT_EQ(summary.pending_bytes, 10 * kGigabyte);
  EXPECT_EQ(summary.estimated_bytes, 8 * kGigabyte);
  EXPECT_EQ(summary.single_copy_bytes, 0);
  EXPECT_EQ(summary.servers[2].rate.remaining_seconds, 4.0);
  EXPECT_EQ(AssessHealth(summary).health, Health::kDegraded);

  later[0].status = MakeError(ECONNREFUSED);
  EXPECT_EQ(SummarizeReports(later, {}).single_copy_bytes, 10 * kGigabyte);
}

TEST(HealthTest, ARestartBetweenSamplesGivesNoRate) {
  auto earlier = MakeReports(1);
  earlier[0].status->counters.healed_bytes = kGigabyte;
  EXPECT_EQ(SummarizeSamples(earlier, MakeReports(2)).servers[0].rate.bytes_per_second, 0);
}

TEST(HealthTest, ReportsAFullDiskAndAnUnreachablePeer) {
  auto reports = MakeReports(1);
  reports[0].status->free_bytes = kGigabyte;
  reports[1].status->backlogs[2].is_reachable = false;
  const Assessment assessment = AssessHealth(SummarizeReports(reports, {}));
  EXPECT_EQ(assessment.problems, (std::vector<std::string>{"server 0 has less than 10% of its disk free",
                                                           "server 1 cannot reach server 2"}));
  EXPECT_EQ(assessment.free_bytes, kGigabyte);
}

TEST(LatencyHistogramTest, EachDurationIsBelowTheBoundOfItsBucket) {
  LatencyHistogram histogram;
  for (const Duration latency : std::initializer_list<Duration>{0ns, 15'999ns, 16us, 32us, 1h})
    histogram.Record(latency);
  EXPECT_EQ(histogram.counts[0], 2);
  EXPECT_EQ(histogram.counts[1], 1);
  EXPECT_EQ(histogram.counts[2], 1);
  EXPECT_EQ(histogram.counts.back(), 1);
  EXPECT_EQ(LatencyHistogram::GetBound(1), 32us);
}

}  // namespace
}  // namespace mendfs
