// `mendfs status` in a cluster with many sets, where a client sends each set a large probe only now and then.
#include <gtest/gtest.h>

#include "unit/health_fixture.h"

namespace mendfs::simulation_large_cluster_health_test {
namespace {

class LargeClusterHealthTest : public testing::Test, public DirectedRun {
 protected:
  LargeClusterHealthTest() : DirectedRun({.set_count = 30}) {}
};

TEST_F(LargeClusterHealthTest, IdleClientReportsAnUnreachableServer) {
  Health health = Health::kDegraded;
  const auto scenario = [&]() -> Task<> {
    SimulatedClient& mount = cluster_.AddClient("mount");
    mount.tasks.Spawn(ReportReachability(mount.GetSession().cluster, "node7"));
    co_await Sleep(1s);
    cluster_.fabric.Block(mount.host, GetServer(2).host);
    co_await Sleep(10s);
    health = AssessHealth((co_await FetchHealSummary(client_.GetSession())).value()).health;
  };
  ExpectCorrectRun(scenario());
  EXPECT_EQ(GetHealthName(health), "degraded");
}

TEST_F(LargeClusterHealthTest, ServerThatAnswersOtherRequestsGetsNoSmallProbe) {
  constexpr size_t kServerCount = 30 * kReplicaCount;
  uint64_t idle_count = 0;
  uint64_t busy_count = 0;
  const auto scenario = [&]() -> Task<> {
    SimulatedClient& mount = cluster_.AddClient("mount");
    ClusterClient& cluster = mount.GetSession().cluster;
    // Pings are not counted as requests.
    const auto count_requests = [&](bool sends_pings) -> Task<uint64_t> {
      const OperationCounters& counters =
          cluster.tracer.GetCountersByOperation().at(CallTracer::kBackgroundName);
      const uint64_t initial_count = counters.request_count;
      for (int second = 0; second < 10; ++second) {
        for (size_t index = 0; sends_pings && index < kServerCount; ++index)
          cluster.GetSet(index / kReplicaCount).GetChannel(index % kReplicaCount).SendPing();
        co_await Sleep(1s);
      }
      co_return counters.request_count - initial_count;
    };
    mount.tasks.Spawn(ReportReachability(cluster, "node7"));
    co_await Sleep(5s);  // The next large probes are due at 30 s.
    idle_count = co_await count_requests(false);
    busy_count = co_await count_requests(true);
  };
  ExpectCorrectRun(scenario());
  EXPECT_EQ(idle_count, 2 * kServerCount);
  EXPECT_EQ(busy_count, 0);
}

}  // namespace
}  // namespace mendfs::simulation_large_cluster_health_test
