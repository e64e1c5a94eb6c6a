// `heal wait` beside racing renames whose clients cannot reach one server.
#include <gtest/gtest.h>

#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_contended_barrier_test {
namespace {

class ContendedBarrierTest : public SimulatedOverloadTest {
 protected:
  Task<> ReplaceFrame(Session& session, std::string name) {
    while (true) {
      const Location temporary{kRootId, fmt::format("{}.tmp", ++rename_count_)};
      EXPECT_TRUE(co_await Create(session, {}, temporary, {S_IFREG | 0644}));
      EXPECT_TRUE(co_await Rename(session, {}, temporary, {kRootId, name}, RenameMode::kReplace));
    }
  }

  size_t rename_count_ = 0;
};

TEST_F(ContendedBarrierTest, HealWaitReturnsBesideRacersThatCannotReachOneServer) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 80, .server_costs = {.message = 80us, .request = 400us}});
    for (const SimulatedHost* host : client_hosts_) cluster_.fabric.Block(*host, GetServer(2).host);
    TaskScope load;
    for (size_t index = 0; index < clients_.size(); ++index)
      load.Spawn(ReplaceFrame(clients_[index]->GetSession(), fmt::format("frame{}", index % 8)));
    co_await Sleep(3s);
    TaskScope wait;
    const auto wait_for_heal = [&]() -> Task<> { EXPECT_TRUE(co_await WaitForHeal(client_.GetSession())); };
    wait.Spawn(wait_for_heal());
    co_await Sleep(10s);
    EXPECT_TRUE(wait.IsEmpty());
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_contended_barrier_test
