// Bursts, saturated clients and repair beside a load, on the slow machines of a simulated farm.
#include <gtest/gtest.h>

#include "unit/known_issues.h"
#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_overload_errors_test {
namespace {

constexpr CpuCosts kServerCosts{.message = 80us, .request = 400us, .handshake = 6ms};

class OverloadErrorTest : public SimulatedOverloadTest {
 protected:
  // Each task publishes at least once.
  Task<> RunClosedLoops(size_t task_count, Duration duration) {
    const Duration end_time = GetTime() + duration;
    const auto publish_frames = [&](SimulatedClient& client) -> Task<> {
      do {
        const Result<> result = co_await TryPublishFrame(client.GetSession());
        if (!result && error_count_++ == 0) first_error_ = FormatError(result.error());
      } while (GetTime() < end_time);
    };
    TaskGroup tasks(client_.host);
    for (size_t index = 0; index < task_count; ++index)
      tasks.Spawn(publish_frames(*clients_[index % clients_.size()]));
    co_await tasks.WaitForAll();
  }

  // Returns whether the set heals within two minutes after a restart of server 0.
  Task<bool> HealsAfterRestartUnderLoad() {
    TaskScope load;
    load.Spawn(RunClosedLoops(4 * clients_.size(), 1h));
    co_await Sleep(2s);
    GetServer(0).Crash(CrashType::kProcess);
    co_await Sleep(10s);
    GetServer(0).Start();
    bool is_healed = false;
    const auto wait_for_heal = [&]() -> Task<> {
      is_healed = bool{co_await WaitForHeal(client_.GetSession())};
    };
    TaskScope wait;
    wait.Spawn(wait_for_heal());
    const Duration end_time = GetTime() + 2min;
    while (!wait.IsEmpty() && GetTime() < end_time) co_await Sleep(1s);
    co_return is_healed;
  }

  void LimitServerLinks(uint64_t bytes_per_second) {
    for (SimulatedServer& server : cluster_.servers) {
      HostLink& link = cluster_.fabric.GetLink(server.host);
      link.send_bytes_per_second = link.receive_bytes_per_second = bytes_per_second;
    }
  }

  void ExpectKnownErrors() const {
    ExpectBrokenPromise(error_count_ == 0,
                        fmt::format("{} publishes failed: {}", error_count_, first_error_));
  }

  std::string first_error_;
};

TEST_F(OverloadErrorTest, SimultaneousConnectionsCauseNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 0, .server_costs = kServerCosts});
    for (size_t index = 0; index < 2000; ++index)
      clients_.push_back(&cluster_.AddClient(*client_hosts_[index % client_hosts_.size()]));
    co_await RunClosedLoops(clients_.size(), 0s);
  };
  RunScenario(scenario());
  EXPECT_EQ(error_count_, 0) << first_error_;
}

TEST_F(OverloadErrorTest, SimultaneousReconnectionsAfterRestartsCauseNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 300, .server_costs = kServerCosts});
    co_await Sleep(30s);
    for (const size_t index : {0, 1}) {
      GetServer(index).Crash(CrashType::kProcess);
      GetServer(index).Start();
      co_await Sleep(10s);
    }
    co_await RunClosedLoops(clients_.size(), 0s);
  };
  RunScenario(scenario());
  EXPECT_EQ(error_count_, 0) << first_error_;
}

TEST_F(OverloadErrorTest, BurstOnASlowLinkCausesNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 100, .frame_bytes = 32U << 10U});
    LimitServerLinks(500'000);
    co_await RunClosedLoops(4 * clients_.size(), 0s);
  };
  RunScenario(scenario());
  EXPECT_EQ(error_count_, 0) << first_error_;
}

// One segment of each client takes 8 s, in which a client observes the same as in an outage.
TEST_F(OverloadErrorTest, KnownIssueLinkThatQueuesPacketsForSecondsCausesNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 25, .frame_bytes = 32U << 10U});
    LimitServerLinks(50'000);
    co_await RunClosedLoops(clients_.size(), 0s);
  };
  RunScenario(scenario());
  ExpectKnownErrors();
}

class SlowLinkOutageTest : public OverloadErrorTest {
 protected:
  enum class Fault : uint8_t { kFreeze, kPartition, kLostRequests };

  // Returns the time from the fault of two servers until the last publish has failed.
  Duration MeasureRefusalTime(Fault fault) {
    Duration refusal_time{};
    const auto scenario = [&]() -> Task<> {
      co_await StartFarm({.client_count = 10, .frame_bytes = 1U << 20U});
      LimitServerLinks(500'000);
      TaskGroup load(client_.host);
      load.Spawn(RunClosedLoops(clients_.size(), 0s));
      co_await Sleep(3s);
      EXPECT_GT(branch_counts_["congestion detected"], 0);
      for (const size_t index : {0, 1}) {
        GetServer(index).host.SetFrozen(fault == Fault::kFreeze);
        for (const SimulatedHost* host : client_hosts_) {
          if (fault != Fault::kFreeze) cluster_.fabric.Block(*host, GetServer(index).host);
          if (fault == Fault::kPartition) cluster_.fabric.Block(GetServer(index).host, *host);
        }
      }
      const Duration start_time = GetTime();
      co_await load.WaitForAll();
      refusal_time = GetTime() - start_time;
    };
    RunScenario(scenario());
    EXPECT_EQ(error_count_, clients_.size());
    return refusal_time;
  }
};

TEST_F(SlowLinkOutageTest, FrozenQuorumIsRefusedInTime) {
  EXPECT_LT(MeasureRefusalTime(Fault::kFreeze) / 1ms, 8000);
}

TEST_F(SlowLinkOutageTest, PartitionedQuorumIsRefusedInTime) {
  EXPECT_LT(MeasureRefusalTime(Fault::kPartition) / 1ms, 8000);
}

// Replies still arrive for seconds, and each restarts its client's timeout.
TEST_F(SlowLinkOutageTest, QuorumThatGetsNoRequestIsRefusedInTime) {
  EXPECT_LT(MeasureRefusalTime(Fault::kLostRequests) / 1ms, 8000);
}

TEST_F(OverloadErrorTest, SaturatedClientMachinesGetNoError) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_costs = {.message = 5ms}});
    co_await RunClosedLoops(4 * clients_.size(), 30s);
  };
  RunScenario(scenario());
  EXPECT_EQ(error_count_, 0) << first_error_;
}

TEST_F(OverloadErrorTest, RestartedServerCatchesUpUnderLoad) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1000, .server_costs = kServerCosts});
    EXPECT_TRUE(co_await HealsAfterRestartUnderLoad());
  };
  RunScenario(scenario());
}

TEST_F(OverloadErrorTest, KnownIssueSlowServerCatchesUpUnderLoad) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 20, .server_costs = {.message = 400us, .request = 2ms}});
    GetServer(0).host.cpu_costs = {.message = 40ms, .request = 200ms};
    ExpectBrokenPromise(co_await HealsAfterRestartUnderLoad(), "the set has not healed");
  };
  RunScenario(scenario());
}

class RepairLatencyTest : public OverloadErrorTest {
 protected:
  Task<> MeasureCalls() {
    Session& session = cluster_.AddClient("observer").GetSession();
    for (size_t index = 0;; ++index) {
      const Duration start_time = GetTime();
      const Location location{kRootId, fmt::format("observed{}", index)};
      EXPECT_TRUE(co_await Create(session, {}, location, {S_IFREG | 0644}));
      max_latency_ = std::max(max_latency_, GetTime() - start_time);
    }
  }

  Duration max_latency_{};
};

TEST_F(RepairLatencyTest, KnownIssueSaturatedServerLinksBlockNoSmallCallForASecond) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 100, .frame_bytes = 256U << 10U});
    TaskScope load;
    load.Spawn(MeasureCalls());
    co_await Sleep(100ms);
    LimitServerLinks(2'500'000);
    co_await RunClosedLoops(clients_.size(), 0s);
    ExpectBrokenPromise(max_latency_ <= 1s, fmt::format("a call took {} ms", max_latency_ / 1ms));
  };
  RunScenario(scenario());
}

TEST_F(RepairLatencyTest, RestartBlocksNoCallFor200Milliseconds) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.server_costs = kServerCosts});
    TaskScope load;
    load.Spawn(OfferLoad(/*rate=*/100, 10min));  // Two thirds of the capacity.
    load.Spawn(MeasureCalls());
    co_await Sleep(20s);
    EXPECT_LT(max_latency_ / 1ms, 200);
    for (size_t index = 0; index < 4 * kReplicaCount && max_latency_ <= 200ms; ++index) {
      GetServer(index % kReplicaCount).Crash(CrashType::kProcess);
      co_await Sleep(10s);
      GetServer(index % kReplicaCount).Start();
      co_await Sleep(20s);
    }
    EXPECT_TRUE(max_latency_ <= 200ms) << "a call took " << max_latency_ / 1ms << " ms";
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_overload_errors_test
