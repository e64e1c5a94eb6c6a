// How long calls wait for a replica set without a quorum, and how soon they succeed after it returns.
#include <gtest/gtest.h>

#include "unit/simulation_fixture.h"

namespace mendfs::simulation_quorum_test {
namespace {

enum class OutageType : uint8_t { kFreeze, kCrash };

class SimulatedQuorumTest : public testing::TestWithParam<OutageType>, public DirectedRun {
 protected:
  void SetOutage(bool is_active) {
    for (SimulatedServer& server : cluster_.servers) {
      if (GetParam() == OutageType::kFreeze) {
        server.host.SetFrozen(is_active);
      } else if (is_active) {
        server.Crash(CrashType::kProcess);
      } else {
        server.Start();
      }
    }
  }

  Task<int> TryCreate() { co_return (co_await Record(client_, create_))->error_code; }

  // Returns once the client refuses calls without a wait.
  Task<> StartOutage() {
    SetOutage(true);
    EXPECT_EQ(co_await TryCreate(), EROFS);
    EXPECT_EQ(co_await TryCreate(), EROFS);
  }

  const RecordedOperation create_{.type = OperationType::kCreate, .location = {kRootId, "file"}};
};

// A kernel passes the queued creates of one directory to its mount one after another.
TEST_P(SimulatedQuorumTest, QueuedCallsShareTheWaitForAQuorum) {
  const auto scenario = [&]() -> Task<> {
    SetOutage(true);
    const Duration start_time = simulation_.GetTrueTime();
    for (int call_index = 0; call_index < 4096; ++call_index) EXPECT_EQ(co_await TryCreate(), EROFS);
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 6s);
    SetOutage(false);
    co_await Sleep(Timing().quorum_timeout / 50);
    co_await Execute(create_);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedQuorumTest, ServiceResumesDuringContinuousCalls) {
  const auto scenario = [&]() -> Task<> {
    co_await StartOutage();
    SetOutage(false);
    const Duration start_time = simulation_.GetTrueTime();
    Duration last_refusal_time = start_time;
    while (co_await TryCreate() == EROFS) last_refusal_time = simulation_.GetTrueTime();
    EXPECT_LT(last_refusal_time - start_time, 250ms);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedQuorumTest, IdleClientProbesAgainBeforeItRefuses) {
  const auto scenario = [&]() -> Task<> {
    co_await StartOutage();
    co_await Sleep(1s);
    SetOutage(false);
    co_await Execute(create_);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedQuorumTest, PausedClientProbesAgainBeforeItRefuses) {
  SimulatedClient& controller = cluster_.AddClient("controller");
  const auto end_outage = [&]() -> Task<> {
    client_.host.SetFrozen(true);
    co_await controller.host.Sleep(1s);
    SetOutage(false);
    co_await controller.host.Sleep(1s);
    client_.host.SetFrozen(false);
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartOutage();
    controller.tasks.Spawn(end_outage());
    co_await client_.host.Yield();
    co_await Execute(create_);
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(Outages, SimulatedQuorumTest,
                         testing::Values(OutageType::kFreeze, OutageType::kCrash));

}  // namespace
}  // namespace mendfs::simulation_quorum_test
