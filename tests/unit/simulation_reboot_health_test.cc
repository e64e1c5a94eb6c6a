// What the status says about the other members while one server reboots under load.
#include <gtest/gtest.h>

#include "tools/admin/heal_summary.h"
#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_reboot_health_test {
namespace {

class RebootHealthTest : public SimulatedOverloadTest {
 protected:
  // Returns the number of samples, 100 ms apart, in which server 0 or 1 is behind.
  Task<int> CountBehindSamples(Duration duration) {
    int behind_count = 0;
    for (const Duration end_time = GetTime() + duration; GetTime() < end_time;) {
      const HealSummary summary = (co_await FetchHealSummary(client_.GetSession())).value();
      behind_count += summary.servers[0].is_behind || summary.servers[1].is_behind ? 1 : 0;
      co_await Sleep(100ms);
    }
    co_return behind_count;
  }
};

TEST_F(RebootHealthTest, WorkingMembersAreNotBehindAfterTheRebootOfAPeer) {
  constexpr int kRebootCount = 3;
  int behind_count = 0;
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 8, .server_costs = {.message = 80us, .request = 400us}});
    co_await Sleep(10s);
    TaskGroup load(client_.host);
    for (SimulatedClient* client : clients_)
      load.Spawn(PublishUntil(*client, GetTime() + 5s + kRebootCount * 13s));
    EXPECT_EQ(co_await CountBehindSamples(5s), 0);
    for (int index = 0; index < kRebootCount; ++index) {
      GetServer(2).Crash(CrashType::kPowerLoss);
      co_await Sleep(5s);
      GetServer(2).Start();
      behind_count += co_await CountBehindSamples(8s);
    }
    co_await load.WaitForAll();
  };
  RunScenario(scenario());
  EXPECT_EQ(behind_count, 0);
}

}  // namespace
}  // namespace mendfs::simulation_reboot_health_test
