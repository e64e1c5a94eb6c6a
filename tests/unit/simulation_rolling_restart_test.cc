// A client that was idle while servers restarted one after another must not take their old failures for an
// outage. See journal/quorum-refusal.md.
#include <gtest/gtest.h>

#include "unit/simulation_fixture.h"

namespace mendfs::simulation_rolling_restart_test {
namespace {

class SimulatedRollingRestartTest : public testing::Test, public DirectedRun {
 protected:
  Task<int> TryCreate(std::string name) {
    const RecordedOperation create{.type = OperationType::kCreate, .location = {kRootId, std::move(name)}};
    co_return (co_await Record(idle_client_, create))->error_code;
  }

  Task<> ConnectIdleClient() {
    EXPECT_EQ(co_await TryCreate("first"), 0);
    co_await Sleep(10s);
  }

  Task<> StartServer(size_t index) {
    GetServer(index).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
  }

  Task<> RestartServer(size_t index) {
    co_await GetServer(index).ShutDown();
    co_await StartServer(index);
  }

  Task<> BlockIdleClient(Duration duration) {
    for (const SimulatedServer& server : cluster_.servers)
      cluster_.fabric.Block(server.host, idle_client_.host);
    co_await Sleep(duration);
    for (const SimulatedServer& server : cluster_.servers)
      cluster_.fabric.Unblock(server.host, idle_client_.host);
  }

  // The first packets from the servers take longer than Timing::GetRefusalProbeTime.
  Task<> ExpectCreateAfterSlowHandshakes() {
    co_await Sleep(2 * Timing().quorum_timeout);
    client_.tasks.Spawn(BlockIdleClient(900ms));
    EXPECT_EQ(co_await TryCreate("last"), 0);
    co_await Sleep(1s);
  }

  SimulatedClient& idle_client_ = cluster_.AddClient("idle");
};

TEST_F(SimulatedRollingRestartTest, SlowHandshakesAfterTwoRestartsCauseNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await ConnectIdleClient();
    for (const size_t index : {0, 1}) co_await RestartServer(index);
    co_await ExpectCreateAfterSlowHandshakes();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRollingRestartTest, SlowHandshakeWhileTheNextServerIsDownCausesNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await ConnectIdleClient();
    co_await RestartServer(0);
    co_await GetServer(1).ShutDown();
    co_await ExpectCreateAfterSlowHandshakes();
    co_await StartServer(1);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRollingRestartTest, OldReplyOfAStartingServerCausesNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await ConnectIdleClient();
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).Start();
    co_await Sleep(200ms);
    Channel& channel = idle_client_.GetSession().cluster.GetSet(0).GetChannel(0);
    channel.SendPing();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_EQ(channel.GetLastError().message, "the server is starting");
    co_await RestartServer(1);
    co_await ExpectCreateAfterSlowHandshakes();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRollingRestartTest, SlowHandshakesAfterAnObservedOutageCauseNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await ConnectIdleClient();
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    EXPECT_EQ(co_await TryCreate("refused"), EROFS);
    co_await Sleep(1min);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await ExpectCreateAfterSlowHandshakes();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRollingRestartTest, RefusedConnectionsConfirmOldFailures) {
  const auto scenario = [&]() -> Task<> {
    co_await ConnectIdleClient();
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    co_await Sleep(10s);
    const TimePoint start_time = client_.host.GetTime();
    EXPECT_EQ(co_await TryCreate("refused"), EROFS);
    EXPECT_LT(client_.host.GetTime() - start_time, 600ms);
    for (const size_t index : {0, 1}) GetServer(index).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_rolling_restart_test
