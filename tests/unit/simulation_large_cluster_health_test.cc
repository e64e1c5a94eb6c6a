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

}  // namespace
}  // namespace mendfs::simulation_large_cluster_health_test
