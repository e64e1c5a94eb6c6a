// Overload is slow, never an outage. The machines are about 40 times slower than real ones, so that 200
// clients wait as long as 8,000 would.
#include <gtest/gtest.h>

#include "client/health/reachability_reporter.h"
#include "rpc/call.h"
#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_overload_test {
namespace {

constexpr CpuCosts kServerCosts{.message = 80us, .request = 400us, .handshake = 6ms};
// In publishes a second, with kServerCosts.
constexpr double kServerCapacity = 150;

struct Bottleneck {
  std::string name;
  FarmShape shape;
  uint64_t link_bytes_per_second = 0;
  Duration duration = 20s;
};

void PrintTo(const Bottleneck& bottleneck, std::ostream* stream) { *stream << bottleneck.name; }

class SimulatedBottleneckTest : public SimulatedOverloadTest, public testing::WithParamInterface<Bottleneck> {
 protected:
  Task<> CheckStatusRepeatedly() {
    while (true) {
      co_await Sleep(5s);
      for (const ServerReport& report : co_await GetServerStatuses(client_.GetSession()))
        EXPECT_TRUE(report.status) << FormatError(report.status.error());
    }
  }
};

TEST_P(SimulatedBottleneckTest, ThreeTimesTheCapacityKeepsThePeakRate) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm(GetParam().shape);
    for (SimulatedServer& server : cluster_.servers) {
      HostLink& link = cluster_.fabric.GetLink(server.host);
      link.send_bytes_per_second = link.receive_bytes_per_second = GetParam().link_bytes_per_second;
    }
    const double peak_rate = co_await MeasurePeakRate();
    const LoadResult before = co_await OfferLoad(peak_rate / 4, 5s);
    TaskScope status;
    status.Spawn(CheckStatusRepeatedly());
    const LoadResult overload = co_await OfferLoad(3 * peak_rate, GetParam().duration);
    co_await Sleep(5s);
    const LoadResult after = co_await OfferLoad(peak_rate / 4, 5s);
    RecordProperty("peak_rate", static_cast<int>(peak_rate));
    RecordProperty("overload_rate", static_cast<int>(overload.rate));
    RecordProperty("median_before_us", static_cast<int>(before.GetPercentile(50) / 1us));
    RecordProperty("median_after_us", static_cast<int>(after.GetPercentile(50) / 1us));
    EXPECT_GE(overload.rate, 0.9 * peak_rate);
    EXPECT_LT(after.GetPercentile(50) / 1us, 2 * before.GetPercentile(50) / 1us);
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(
    Limits, SimulatedBottleneckTest,
    testing::Values(
        Bottleneck{"ServerCpu", {.server_costs = kServerCosts}, 0, 1min},
        Bottleneck{"DeepClients", {.client_count = 10, .task_count = 200, .server_costs = kServerCosts}},
        Bottleneck{"Link", {.client_count = 40, .task_count = 2, .frame_bytes = 16U << 10U}, 1'000'000}),
    testing::PrintToStringParamName());

TEST_F(SimulatedOverloadTest, GreedyClientDoesNotStarveLightOnes) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.server_costs = kServerCosts});
    SimulatedClient& greedy = cluster_.AddClient("greedy");
    TaskGroup tasks(greedy.host);
    const Duration end_time = GetTime() + 30s;
    for (size_t index = 0; index < 2000; ++index) tasks.Spawn(PublishUntil(greedy, end_time));
    const LoadResult light = co_await OfferLoad(kServerCapacity / 4, 30s);
    co_await tasks.WaitForAll();
    RecordProperty("light_p99_ms", static_cast<int>(light.GetPercentile(99) / 1ms));
    // A publish of the greedy client takes over 10 s.
    EXPECT_LT(light.GetPercentile(99) / 1ms, 1000);
  };
  RunScenario(scenario());
}

class SimulatedOverloadFaultTest : public SimulatedOverloadTest, public testing::WithParamInterface<size_t> {
 protected:
  Task<> RestartServerAfter(Duration delay) {
    co_await Sleep(delay);
    GetServer(GetParam()).Crash(CrashType::kProcess);
    co_await Sleep(6s);
    GetServer(GetParam()).Start();
  }

  Task<> FreezeServerAfter(Duration delay) {
    co_await Sleep(delay);
    GetServer(GetParam()).host.SetFrozen(true);
    co_await Sleep(10s);
    GetServer(GetParam()).host.SetFrozen(false);
  }
};

TEST_P(SimulatedOverloadFaultTest, RestartAtHalfTheCapacityCausesNoErrorOrBacklog) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.server_costs = kServerCosts});
    std::ignore = co_await OfferLoad(kServerCapacity / 2, 15s);
    const LoadResult healthy = co_await OfferLoad(kServerCapacity / 2, 30s);
    TaskScope fault;
    fault.Spawn(RestartServerAfter(2s));
    const LoadResult degraded = co_await OfferLoad(kServerCapacity / 2, 30s);
    RecordProperty("healthy_p99_ms", static_cast<int>(healthy.GetPercentile(99) / 1ms));
    RecordProperty("degraded_p99_ms", static_cast<int>(degraded.GetPercentile(99) / 1ms));
    EXPECT_LT(degraded.GetPercentile(99) / 1ms, 200);
  };
  RunScenario(scenario());
}

TEST_P(SimulatedOverloadFaultTest, LossOfOneServerDuringAnOverloadCausesNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.server_costs = kServerCosts});
    TaskScope faults;
    faults.Spawn(FreezeServerAfter(5s));
    faults.Spawn(RestartServerAfter(25s));
    const LoadResult overload = co_await OfferLoad(3 * kServerCapacity, 15s);
    RecordProperty("rate", static_cast<int>(overload.rate));
    EXPECT_GT(overload.rate, kServerCapacity * 2 / 3);
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(Servers, SimulatedOverloadFaultTest, testing::Values(0, 2));

TEST_F(SimulatedOverloadTest, PauseOfASaturatedServerDoesNotDeferSettling) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.server_costs = kServerCosts});
    TaskGroup load(client_.host);
    load.Spawn(OfferLoad(3 * kServerCapacity, 5s));
    co_await Sleep(3s);
    GetServer(0).host.SetFrozen(true);
    co_await load.WaitForAll();
    co_await Sleep(10min);
    GetServer(0).host.SetFrozen(false);

    // The creation places the intent of a rename, which the client abandons.
    SimulatedClient& client = *clients_.front();
    EXPECT_TRUE(co_await Create(client.GetSession(), {}, {kRootId, "abandoned.tmp"}, {S_IFREG | 0644}));
    client.Restart(CrashType::kProcess);
    // The overload itself defers settling by about a minute.
    co_await Sleep(3min);
    for (const ServerReport& report : co_await GetServerStatuses(client_.GetSession()))
      EXPECT_EQ(report.status.value().unsettled_count, 0);
  };
  RunScenario(scenario());
}

class SimulatedIdleFarmTest : public SimulatedOverloadTest {
 protected:
  SimulatedIdleFarmTest() : SimulatedOverloadTest(/*set_count=*/20) {}

  Task<size_t> CountFailingClients() {
    const Outcome<ServerStatus> status =
        co_await CallReplica(client_.GetSession().cluster.GetSet(0), 1, StatusRequest{});
    size_t client_count = 0;
    for (const ClientFailure& failure : status.value().client_failures) client_count += failure.client_count;
    co_return client_count;
  }
};

// The regular probes take half of the link, and one large probe from each client would take 10 s.
TEST_F(SimulatedIdleFarmTest, ClientsWithdrawTheirReportsSoonAfterARestart) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 100});
    for (SimulatedClient* client : clients_) {
      client->tasks.Spawn(ReportReachability(client->GetSession().cluster, "node"));
      co_await Sleep(200ms);
    }
    HostLink& link = cluster_.fabric.GetLink(GetServer(0).host);
    link.send_bytes_per_second = link.receive_bytes_per_second = 160'000;
    GetServer(0).Crash(CrashType::kProcess);
    co_await Sleep(6s);
    EXPECT_EQ(co_await CountFailingClients(), clients_.size());
    GetServer(0).Start();
    co_await Sleep(4s);
    EXPECT_EQ(co_await CountFailingClients(), 0);
  };
  RunScenario(scenario());
}

// The limits on silence have grown by then.
TEST_F(SimulatedOverloadTest, LossOfTheQuorumDuringAnOverloadIsRefusedInTime) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.server_costs = kServerCosts});
    Duration last_failure_time{};
    const auto publish_until_failure = [&](SimulatedClient& client) -> Task<> {
      while (co_await TryPublishFrame(client.GetSession())) {
      }
      last_failure_time = GetTime();
    };
    TaskGroup tasks(client_.host);
    for (size_t index = 0; index < 4 * clients_.size(); ++index)
      tasks.Spawn(publish_until_failure(*clients_[index % clients_.size()]));
    co_await Sleep(10s);
    const Duration fault_time = GetTime();
    for (const size_t index : {0, 1}) GetServer(index).host.SetFrozen(true);
    co_await tasks.WaitForAll();
    EXPECT_LT((last_failure_time - fault_time) / 1ms, 8000);
    for (const size_t index : {0, 1}) GetServer(index).host.SetFrozen(false);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_overload_test
