// The backlog figures and the health verdict, from constructed server statuses.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/admin/health.h"

namespace mendfs::admin_health_test {
namespace {

using testing::StartsWith;

constexpr uint64_t kGigabyte = 1'000'000'000;

// One set whose members vote, reach each other and store 10 GB.
std::vector<ServerReport> MakeReports(int64_t uptime_seconds, uint64_t accept_count = 0) {
  ServerStatus status{.state = ReplicaState::kVoting,
                      .uptime_nanoseconds = uptime_seconds * std::nano::den,
                      .missing_blob_age_nanoseconds = 0,
                      .capacity_bytes = 100 * kGigabyte,
                      .space = {.available_bytes = 50 * kGigabyte,
                                .set_capacity_bytes = 100 * kGigabyte,
                                .set_available_bytes = 50 * kGigabyte},
                      .blob_bytes = 10 * kGigabyte};
  status.counters.accept_count = accept_count;
  status.backlogs.fill({.is_reachable = true, .age_nanoseconds = 0, .was_recently_behind = false});
  return {{"address", status, 0}, {"address", status, 1}, {"address", status, 2}};
}

HealSummary SummarizeSamples(std::vector<ServerReport> earlier, std::vector<ServerReport> later) {
  HealSummary summary = SummarizeReports(std::move(later), {});
  ComputeRates(SummarizeReports(std::move(earlier), {}), summary);
  return summary;
}

Health AssessBacklog(uint64_t key_count, std::optional<int64_t> age_nanoseconds) {
  auto reports = MakeReports(100);
  reports[0].status->backlogs[1].key_count = key_count;
  reports[0].status->backlogs[1].age_nanoseconds = age_nanoseconds;
  return AssessHealth(SummarizeReports(reports, {})).health;
}

TEST(HealthTest, TheAgeOfABacklogDecides) {
  for (const uint64_t key_count : {1, 500, 50'000}) {
    EXPECT_EQ(AssessBacklog(key_count, std::nano::den), Health::kHealthy);
    EXPECT_EQ(AssessBacklog(key_count, 6 * std::nano::den), Health::kDegraded);
    EXPECT_EQ(AssessBacklog(key_count, std::nullopt), Health::kDegraded);
  }
}

TEST(HealthTest, OneLargeFileShowsProgressAndRemainingTime) {
  auto earlier = MakeReports(1);
  auto later = MakeReports(2, 1000);
  for (ServerStatus* status : {&*earlier[2].status, &*later[2].status}) {
    status->audit_count = 1;
    status->missing_blob_age_nanoseconds.reset();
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

TEST(HealthTest, TwoMembersMayLackDifferentFiles) {
  auto reports = MakeReports(100);
  reports[0].status->audit_bytes = reports[1].status->audit_bytes = 8 * kGigabyte;
  reports[2].status = MakeError(ECONNREFUSED);
  EXPECT_EQ(SummarizeReports(reports, {}).single_copy_bytes, 16 * kGigabyte);
}

TEST(HealthTest, ARestartBetweenSamplesGivesNoRate) {
  auto earlier = MakeReports(1);
  earlier[0].status->counters.healed_bytes = kGigabyte;
  EXPECT_EQ(SummarizeSamples(earlier, MakeReports(2)).servers[0].rate.bytes_per_second, 0);
}

TEST(HealthTest, ReportsAFullDiskAndAnUnreachablePeer) {
  auto reports = MakeReports(1);
  reports[0].status->space.available_bytes = kGigabyte;
  for (ServerReport& report : reports) report.status->space.set_available_bytes = kGigabyte;
  reports[1].status->backlogs[2].is_reachable = false;
  const Assessment assessment = AssessHealth(SummarizeReports(reports, {}));
  EXPECT_EQ(assessment.problems,
            (std::vector<std::string>{"server 0 has less than 10% of its disk free (set 0, address)",
                                      "server 1 cannot reach server 2 (set 0, address)"}));
  EXPECT_EQ(assessment.capacity.value().free_bytes, kGigabyte);
}

TEST(HealthTest, TheProblemsOfAnOutageComeFirst) {
  auto reports = MakeReports(1);
  std::ranges::copy(MakeReports(1), std::back_inserter(reports));
  for (const size_t index : {3, 4, 5}) reports[index].server_index = index;
  for (const size_t index : {0, 3, 4}) reports[index].status = MakeError(ECONNREFUSED);
  EXPECT_THAT(AssessHealth(SummarizeReports(reports, {})).problems,
              testing::ElementsAre(StartsWith("set 1 refuses"), StartsWith("server 3"),
                                   StartsWith("server 4"), StartsWith("server 0")));
}

TEST(HealthTest, AServerWithLostKeysDoesNotCompleteAQuorum) {
  auto reports = MakeReports(1);
  reports[1].status->lost_key_count = 3;
  EXPECT_EQ(AssessHealth(SummarizeReports(reports, {})).health, Health::kDegraded);
  reports[2].status = MakeError(ECONNREFUSED);
  EXPECT_EQ(AssessHealth(SummarizeReports(reports, {})).health, Health::kUnavailable);
}

TEST(HealthTest, DamagedBlobsAreANote) {
  auto reports = MakeReports(1);
  reports[1].status->damaged_blob_count = 9;
  EXPECT_THAT(AssessHealth(SummarizeReports(reports, {})).notes,
              testing::ElementsAre(StartsWith("server 1 has found 9 damaged blobs")));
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
}  // namespace mendfs::admin_health_test
