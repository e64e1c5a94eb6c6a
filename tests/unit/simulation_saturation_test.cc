// What operators see while a link or a client machine is saturated, and what a server does with its queue.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "client/health/reachability_reporter.h"
#include "rpc/server_connection.h"
#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_saturation_test {
namespace {

class SimulatedSaturationTest : public SimulatedOverloadTest {
 protected:
  Task<> PublishOnAllTasks(Duration duration) {
    TaskGroup tasks(client_.host);
    const Duration end_time = GetTime() + duration;
    for (size_t index = 0; index < clients_.size() * shape_.task_count; ++index) {
      tasks.Spawn(PublishUntil(*clients_[index % clients_.size()], end_time));
      co_await Sleep(20ms);
    }
    co_await tasks.WaitForAll();
  }

  Task<uint64_t> CountHandledReads() {
    co_return (co_await GetServerStatuses(client_.GetSession())).front().status.value().counters.read_count;
  }
};

// The command starts without connections, and without an estimate of the delay.
TEST_F(SimulatedSaturationTest, NewStatusCommandReachesServersBehindSaturatedLinks) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 100, .task_count = 2, .frame_bytes = 16U << 10U});
    for (SimulatedServer& server : cluster_.servers) {
      HostLink& link = cluster_.fabric.GetLink(server.host);
      link.send_bytes_per_second = link.receive_bytes_per_second = 300'000;
    }
    TaskGroup load(client_.host);
    load.Spawn(PublishOnAllTasks(30s));
    for (int index = 0; index < 4; ++index) {
      co_await Sleep(5s);
      SimulatedClient& command = cluster_.AddClient(fmt::format("status{}", index), Role::kAdmin);
      for (const ServerReport& report : co_await GetServerStatuses(command.GetSession()))
        EXPECT_TRUE(report.status) << report.address << ": " << FormatError(report.status.error());
    }
    co_await load.WaitForAll();
  };
  RunScenario(scenario());
}

TEST_F(SimulatedSaturationTest, SaturatedClientsReportNoUnreachableServer) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm(
        {.client_count = 200, .task_count = 4, .client_costs = {.message = 1ms, .handshake = 6ms}});
    for (SimulatedClient* client : clients_)
      client->tasks.Spawn(ReportReachability(client->GetSession().cluster, "node"));
    TaskGroup load(client_.host);
    load.Spawn(PublishOnAllTasks(30s));
    for (int index = 0; index < 30 && !HasFailure(); ++index) {
      co_await Sleep(1s);
      for (const ServerReport& report : co_await GetServerStatuses(client_.GetSession())) {
        for (const ClientFailure& failure : report.status.value().client_failures) {
          ADD_FAILURE() << failure.client_count << " clients report "
                        << fmt::format("{}", fmt::join(failure.errors, "; "));
        }
      }
    }
    co_await load.WaitForAll();
  };
  RunScenario(scenario());
}

// Their sender has repeated them on another connection, or is gone.
TEST_F(SimulatedSaturationTest, QueuedRequestsOfAClosedConnectionAreDropped) {
  constexpr size_t kRequestCount = 200;
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1, .server_costs = {.request = 5ms}});
    co_await Sleep(1min);
    const uint64_t initial_count = co_await CountHandledReads();
    ClusterClient& cluster = cluster_.AddClient("reader").GetSession().cluster;
    ServerConnection connection(cluster, 0, cluster.map.GetServerAddress(0));
    const auto read_until_timeout = [&]() -> Task<> {
      std::ignore = co_await connection.Call(ReadRequest{.key = MakeInodeKey(kRootId)}, 100ms);
    };
    TaskGroup reads(client_.host);
    for (size_t index = 0; index < kRequestCount; ++index) reads.Spawn(read_until_timeout());
    co_await reads.WaitForAll();
    co_await Sleep(2s);
    const uint64_t handled_count = co_await CountHandledReads() - initial_count;
    EXPECT_GT(handled_count, 0);
    EXPECT_LT(handled_count, kRequestCount / 4);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_saturation_test
