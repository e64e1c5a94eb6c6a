// Overload is slow, never an outage. The machines are about 40 times slower than real ones, so that 200
// clients wait as long as 8,000 would.
#include <gtest/gtest.h>

#include "unit/simulation_overload_fixture.h"

namespace mendfs {
namespace {

constexpr CpuCosts kServerCosts{.message = 80us, .request = 400us, .handshake = 6ms};
// In publishes a second, with kServerCosts.
constexpr double kServerCapacity = 150;

struct Bottleneck {
  std::string name;
  FarmShape shape;
  uint64_t link_bytes_per_second = 0;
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
    const LoadResult overload = co_await OfferLoad(3 * peak_rate, 1min);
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
    testing::Values(Bottleneck{"ServerCpu", {.server_costs = kServerCosts}},
                    Bottleneck{"DeepClients",
                               {.client_count = 10, .task_count = 200, .server_costs = kServerCosts}}),
    testing::PrintToStringParamName());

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
}  // namespace mendfs
