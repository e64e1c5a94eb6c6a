// A client whose own machine delays the replies of all sets does not take those sets for dead.
#include <gtest/gtest.h>

#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_path_delay_test {
namespace {

constexpr size_t kSetCount = 40;

class SimulatedPathDelayTest : public SimulatedOverloadTest {
 protected:
  SimulatedPathDelayTest() : SimulatedOverloadTest(kSetCount) {}

  // As from one queue, the replies of one set after another reach the client.
  Task<> DeliverRepliesInTurn(const SimulatedHost& client_host) {
    for (const SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(server.host, client_host);
    for (size_t index = 0; index < cluster_.servers.size(); ++index) {
      if (index % kReplicaCount == 0) co_await Sleep(200ms);
      cluster_.fabric.Unblock(cluster_.servers[index].host, client_host);
    }
  }
};

TEST_F(SimulatedPathDelayTest, ACallOutwaitsTheClientsQueueAndADeadSetIsRefusedAfterwards) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    SimulatedClient& client = cluster_.AddClient("saturated");
    cluster_.fabric.conditions.keepalive_timeout = 1h;
    TaskScope replies;
    replies.Spawn(DeliverRepliesInTurn(client.host));
    const Result<Capacity> capacity = co_await GetCapacity(client.GetSession());
    EXPECT_TRUE(capacity) << FormatError(capacity.error());

    co_await Sleep(10s);
    for (const size_t index : {0, 1}) cluster_.servers[index].host.SetFrozen(true);
    const Duration start_time = GetTime();
    EXPECT_TRUE(HasErrorCode(co_await GetCapacity(client.GetSession()), EROFS));
    EXPECT_LT(GetTime() - start_time, 6s);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_path_delay_test
