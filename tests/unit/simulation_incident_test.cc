// The log lines and the status notes of incidents, at production timing.
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include "client/health/cluster_faults.h"
#include "client/health/reachability_reporter.h"
#include "simulation_fixture.h"
#include "tools/admin/health.h"

namespace mendfs::simulation_incident_test {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::IsEmpty;

// Two servers and one mount report on a third server.
constexpr size_t kObserverCount = 3;

class SimulatedIncidentTest : public testing::Test, public DirectedRun {
 protected:
  SimulatedIncidentTest() {
    spdlog::default_logger()->sinks().swap(sinks_);
    spdlog::set_level(spdlog::level::info);
  }
  ~SimulatedIncidentTest() override { spdlog::default_logger()->sinks().swap(sinks_); }

  void RunWithMount(Task<> scenario) { ExpectCorrectRun(StartMountBefore(std::move(scenario))); }

  Task<> StartMountBefore(Task<> scenario) {
    ClusterClient& cluster = mount_.GetSession().cluster;
    mount_.tasks.Spawn(ReportReachability(cluster, "mount"));
    mount_.tasks.Spawn(LogClusterIncidents(cluster));
    co_await Sleep(2s);
    co_await scenario;
  }

  std::vector<std::string> FindLines(std::string_view text) const {
    std::vector<std::string> lines = log_->last_formatted();
    std::erase_if(lines, [text](const std::string& line) { return line.find(text) == std::string::npos; });
    return lines;
  }

  Task<std::vector<std::string>> GetNotes() {
    co_return AssessHealth((co_await SampleHealSummary(client_.GetSession(), 0ms)).value()).notes;
  }

 private:
  SimulatedClient& mount_ = cluster_.AddClient("mount");
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
  std::vector<spdlog::sink_ptr> sinks_{log_};
};

TEST_F(SimulatedIncidentTest, AHealthyClusterLogsNoWarning) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeFile({kRootId, "a"}, "content");
    co_await Sleep(60s);
    EXPECT_THAT(FindLines("[warning]"), IsEmpty());
    EXPECT_THAT(co_await GetNotes(), IsEmpty());
  };
  RunWithMount(scenario());
}

TEST_F(SimulatedIncidentTest, EachObserverLogsTheDeathAndTheReturnOfAServerOnce) {
  const auto scenario = [&]() -> Task<> {
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(25s);
    EXPECT_EQ(FindLines("server 1 at s1:1 is unavailable: ").size(), kObserverCount);
    EXPECT_EQ(FindLines("Connection refused").size(), kObserverCount);
    EXPECT_THAT(
        co_await GetNotes(),
        Contains(ContainsRegex("server 0 has seen for 2[345] s that server 1 at .*Connection refused")));
    GetServer(1).Start();
    co_await Sleep(10s);
    EXPECT_EQ(FindLines("server 1 at s1:1 has recovered after ").size(), kObserverCount);
    EXPECT_THAT(FindLines("has no quorum"), IsEmpty());
    EXPECT_THAT(co_await GetNotes(), IsEmpty());
  };
  RunWithMount(scenario());
}

TEST_F(SimulatedIncidentTest, TheSurvivorAndAnIdleMountLogAnOutage) {
  const auto scenario = [&]() -> Task<> {
    for (const size_t index : {0, 1}) GetServer(index).host.SetFrozen(true);
    co_await Sleep(60s);
    EXPECT_EQ(FindLines("set 0 has no quorum").size(), 2);
    EXPECT_EQ(FindLines("is unavailable: the server does not answer").size(), 4);
    for (const size_t index : {0, 1}) GetServer(index).host.SetFrozen(false);
    co_await Sleep(10s);
    EXPECT_EQ(FindLines("set 0 has recovered").size(), 2);
  };
  RunWithMount(scenario());
}

TEST_F(SimulatedIncidentTest, AHungDiskIsLoggedByItsServerAndNamedByTheOthers) {
  const auto scenario = [&]() -> Task<> {
    GetServer(1).disk.SetHangMode(SimulatedDisk::HangMode::kWrites);
    co_await Sleep(60s);
    EXPECT_EQ(FindLines("the disk has completed no write").size(), 1);
    EXPECT_EQ(FindLines("s1:1 is unavailable: the server's disk completes no write").size(), kObserverCount);
    GetServer(1).disk.SetHangMode(SimulatedDisk::HangMode::kNone);
    co_await Sleep(10s);
    EXPECT_EQ(FindLines("s1:1 has recovered").size(), kObserverCount);
  };
  RunWithMount(scenario());
}

TEST_F(SimulatedIncidentTest, AFullDiskIsLoggedByItsServerAndByAMount) {
  const auto scenario = [&]() -> Task<> {
    GetServer(1).disk.SetCapacity(GetServer(1).disk.GetUsedBytes() +
                                  MakeSimulatedStoreOptions().segment_bytes * 6);
    co_await Sleep(60s);
    EXPECT_EQ(FindLines("the disk is full").size(), 1);
    EXPECT_EQ(FindLines("s1:1 refuses new data").size(), 1);
    EXPECT_THAT(co_await GetNotes(), Contains(HasSubstr("the disk is full")));
    GetServer(1).disk.SetCapacity(SimulatedDiskOptions().capacity_bytes);
    co_await Sleep(10s);
    EXPECT_EQ(FindLines("the disk has recovered").size(), 1);
    EXPECT_EQ(FindLines("s1:1 has recovered").size(), 1);
  };
  RunWithMount(scenario());
}

TEST_F(SimulatedIncidentTest, AFaultThatFlapsIsOneIncident) {
  const Timing timing;
  IncidentLog log(timing);
  TimePoint now;
  for (int count = 0; count < 1000; ++count, now += timing.GetIncidentSampleInterval()) {
    const Faults faults{{"the link", count % 4 == 0 ? "resets" : "drops packets"}};
    log.Update(count % 2 == 0 && count < 900 ? faults : Faults(), now);
  }
  EXPECT_EQ(FindLines("the link").size(), 2);
}

}  // namespace
}  // namespace mendfs::simulation_incident_test
